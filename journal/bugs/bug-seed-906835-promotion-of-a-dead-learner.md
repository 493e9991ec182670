# Seed 906835: a leader promoted a dead learner, and its range lost its majority

- **Found by** the simulator, at 37183fc.
- **Symptom.** One of three voters and a learner lost their disks. The range still had a majority, so it was not recovered. It then stopped for good.
- **Cause.** 0.4 s after the failure the learner's warm-up ended. The failure detector knew nothing yet, so the leader replaced a live voter with it.
  The suspected commit e8f64d2 does not touch that decision.
- **Fix.** A joint configuration needs answers, at most 100 ms old, from a majority of both halves. The leader asks with heartbeats.
- **Failed attempt.** Treating the missing answers as "no change" let a draining leader hand over first. Its successor waited for `shrinkDelay` again, and a drain took over 5 s instead of 2.2 s.
- **Test:** `TestRangeKeepsItsMajorityIfALearnerAndAVoterFailJustBeforeThePromotion` failed on the old code.
- **Cost:** the handoff of an idle range takes a round trip and up to 50 ms longer.
