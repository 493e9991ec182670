# stall-2, core-51: an election took nine answers of a stalling voter

- **Found by** the project's simulations, and an independent tester (a model).
- **Symptom:** with stalls of 400 ms, every such election refused about ten presses and ended the hold.
- **Cause and fix:** [stalling-voters](../stalling-voters.md). It now takes four answers and two writes.
- **Tests:** `TestPressesAreAcceptedDuringAnElectionThatNeedsAStallingVoter`, `TestLeaderStaysWhileItsOnlyFollowerKeepsStalling`,
  `TestPressesAreAcceptedDuringAnElectionThatNeedsWritesOf400Milliseconds`. All failed before. `spec/lease.pml` has the leader that acts before its first commit.
- **Cost:** a leader that is cut off from a peer that has just stalled resigns up to 2 s later. A write of 200 ms or more delays the next by an eighth of that.
- **Open:** core-51 for writes of 600 ms, and K14.
