# core-61: a drain waits while one link between other servers is cut (open)

- **Found by** an independent tester (a model), in the core.
- **Symptom.** The drain neither ended nor was refused for 90 s. It ends after the cut does, and no call is affected.
- **Cause.** Only the leader adds a learner, and it cannot reach the successor. Nothing moves the leadership to the voter that can.
- **No fix was built.** The leader cannot tell a cut link from a dead successor, so a transfer would circle among the voters, and the preferred server would take the leadership back before the learner has warmed up.
- **Test.** `TestDrainEndsAlthoughTheLeaderCannotReachTheSuccessor` is expected to fail.
