# With one link down, a granted talker was heard by nobody

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Its only reachable replica had no contact with the leader, and refused the frames.
- **Fix.** [Detours](../detours.md).
- **Test.** `TestPartialReachSeedsPass`, `TestDetourLastsAsLongAsTheFailureOfALink`.
- **Cost.** A new message kind, and two probes for each ping to a peer that is down.
