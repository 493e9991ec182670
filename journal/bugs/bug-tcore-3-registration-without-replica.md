# tcore-3: no incident for a handset that reached no replica of its record

- **Found by:** an independent tester (a model).
- **Symptom:** After one crash, such crews got no incident or private call until hold_down had replaced the replica.
- **Cause:** Every other server only redirected to the replicas.
- **Fix:** Any server passes the registration to a replica, and relays its profiles, call notices and call lists. The design and its costs are in [partial-reach.md](../partial-reach.md).
- **Test:** `TestHandsetThatReachesOneSiteGetsAnIncidentAfterTheFaultOfEitherServer`, and the seeds from 10,000,000,000.
