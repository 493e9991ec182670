# A dead handset on another group counted as connected for 22 s

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Registrations were refreshed every 11 to 19 s.
- **Fix.** Every 7.5 to 12.5 s, and they lapse after 15 s. Those of protocol 4 keep 23 s.
- **Test.** `TestDeadMemberOnAnotherGroupIsOfflineWithinFifteenSeconds`.
- **Cost.** Half as many refreshes again: an idle handset of busy_stalls sends 37.2 instead of 36.9 packets per minute.
