# A join in a dead zone finished up to 4 s after coverage returned

- **Found by:** The project's own simulator (seed 41000961 at f440436).
- **Symptom:** In that seed a handset joined 4.9 s after its partition ended. In the test, the last of 30 joins took 4.7 s.
- **Cause:** A subscription without a route retried only its latest entry server, and looked for another every 4 s.
- **Fix:** It keeps retrying its latest three entries. The last of the 30 joins now takes 1.0 s.
- **Test:** `TestJoinInADeadZoneSucceedsWhenCoverageReturns`.
- **Cost:** Up to three times the requests of a join that no server answers. release-audit.md once dropped this fix because
  `busy_stalls` missed 20.0% of its bursts in place of 19.5%.
