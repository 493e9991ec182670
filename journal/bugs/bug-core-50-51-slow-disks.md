# core-50, core-51: slow disks ended holds and refused presses

- **Found by** an independent tester (a model), in the core, on three real servers with a delayed fsync, 12 holds and 12 groups with presses.
- **Causes.** A stalled leader handed over to any voter that was between two slow writes, although it renews leases without its disk.
  A candidate began a new pre-vote after 100 ms, which discarded the votes that waited for a disk.
- **Fix.** A leader whose write is younger than 1 s hands over only if a majority has had no stall for 5 s, and first waits 50 ms and a round trip for their reports.
  A candidate repeats its request in the same term for 2 s, unless a voter refuses.
- **Tests:** `TestSlowLeaderHandsOverOnlyToAMajorityOfFastDisks` and `TestCandidateWaitsForTheVoteOfASlowDisk` failed on the old code.
- **Cost:** that wait before a handover.

| Fault, one run each | Refusals and ended holds before | After |
|---|---|---|
| 550 ms on two disks | 32 | 0 |
| 550 ms on all | 6 | 0 |
| 600 ms on one | 0 | 0 |
| 400 ms on one, and another server is killed | 11, of which one hold | 7 refusals; 4 in a traced run |
| 600 ms on one, and another server stops | 3 refusals | 8 refusals; 4 and 13 in traced runs |

**core-51 had a second cause:** two traced groups kept one leader through 10 s of refusals. Every commit needs the slow disk, and waits for the write in progress
and its own, up to 1.2 s. The leader also ignored a press until the proposal for the same handset's previous request had committed, so the press missed its deadline.
A later request is now proposed at once, and a handset's uncommitted presses count as one position in the queue.
`TestPressesAreAcceptedWhileEveryMajorityHasASlowDisk` had 27 refusals, and has none in 20 seeds. Without the counting rule,
`TestUncommittedPressesOfOneHandsetTakeOnePositionInTheQueue` fails.

**Still open: presses during the election itself.** The original script (400 ms) still has 5 refusals or ended holds in each of two runs.
The vote, the new leader's first entry and the press each wait for the slow disk, one after the other.
`TestPressesAreAcceptedDuringAnElectionThatNeedsASlowDisk` is expected to fail.

**Session 2, by arithmetic only.** With writes of 600 ms, the detection takes about 0.3 s, the vote one write, the leader's first entry
another and the press a third, and the vote may wait for a write in progress. Proposing the press together with the first entry would save
one write, which leaves 1.5 to 2.1 s against the handset's 1.85 s. That would reduce the refusals, but not end them, and was not built.
A longer wait would break P5 whenever the election then fails.
