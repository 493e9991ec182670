# dispatch-3, inv-fallback-talk: a fallback group used the permission of an earlier cut

- **Found by** an independent tester (a model).
- **Symptom.** An emergency press was refused as `receive_only`, and a receive-only handset's message was stored.
- **Cause.** An expired verdict started a lookup, and answered at once. The lookup gave up after 200 ms, and never left the site.
- **Fix.** A new request waits for a verdict that is at most 5 s old. The lookup lasts until its replica counts as down, at most 1 s, or 200 ms for an emergency, and may use any reachable site.
- **Tests.** `TestFallbackGroupAppliesThePresentPermissionInEachCut`, `TestReceiveOnlyHandsetGetsNoFallbackFloorWhileItsRecordsReplicaIsSlow`.
- **Cost.** A press waits for one round trip in its site if the previous was over 5 s ago.
- **Open.** A handset may talk if no replica of its record can be reached, and a change that had not reached the site before the cut does not apply.
