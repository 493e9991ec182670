# core-61: a drain waited while one link between other servers was cut

- **Found by** an independent tester (a model), in the core.
- **Symptom.** The drain neither ended nor was refused for 90 s. No call was affected.
- **Cause.** Only the leader adds a learner, and it could not reach the successor. Nothing moved the leadership to the voter that could.
- **Fix.** Such a leader asks the other voters once a second. One that reaches the whole placement offers to take over. It gets the leadership 3 s later, and
  keeps it until the leaving voter is replaced. The tester's script reports the drain as finished 20 s after its start.
- **Rejected, not built.** A transfer without asking. The leader cannot tell a cut link from a dead successor, so the leadership would circle.
- **Tests.** `TestDrainEndsAlthoughTheLeaderCannotReachTheSuccessor`, which was expected to fail, and `TestLeadershipStaysWhileTheSuccessorIsDown`.
- **Cost.** Two more leadership transfers for such a range, and two notices, which an earlier release ignores. Until the cut ends, the range has two voters that cannot reach each other.
