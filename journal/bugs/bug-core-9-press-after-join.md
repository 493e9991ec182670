# A press directly after a join was not heard on a slow link

- **Found by:** An independent tester (a model), in the core.
- **Symptom:** On links of 115 ms, listeners played 125 of 250 frames in the simulator when the press came within 200 ms of
  the join.
- **Cause:** `addPress` computed the frames' lifetime once, before any round trip was known.
- **Fix:** Each copy of an unanswered request has the latest estimate. While the route or a round trip is unknown, that
  assumes a replica in another site. The grant returns the lifetime that the controller stored, so the copies may differ.
- **Test:** `TestPressDirectlyAfterJoinOnSlowLinkIsPlayed`, now with ten delays.
- **Cost:** The hold after such a press can start up to 40 ms later.
- **Measured:** `delay_spikes` and `lte_trace` were unchanged. `busy_stalls` missed 17.9% of its bursts in place of 19.7%, without a violation.
