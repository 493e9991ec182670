# A replaced scan list stayed partly unjoined

- **Found by:** Two independent testers (models), in the Go client and in audio (audio-7).
- **Symptom:** Replacing 200 scanned groups by 200 others gave `ErrTooManyGroups` and joined 56. Repeating the call returned
  nil and joined nothing.
- **Cause:** Calls that had just been left counted toward the limit of 256, and an unchanged selection returned before it
  joined anything.
- **Fix:** Only joined groups count. The scanner keeps the groups whose join failed, and tries them again at each selection,
  profile, `Leave` and release. `EventJoinRefused` names those groups, not the selected one.
- **Test:** `TestLeftGroupsDoNotCountTowardTheGroupLimit`, which now also waits for the servers to admit each group;
  `TestSelectedGroupIsJoinedOnceTheLimitPermitsIt`.
- **Cost:** If subscriptions overtake the unsubscriptions, a server briefly refuses some: in the test, 4 of 200 groups reported
  `EventInterrupted` and joined again.
