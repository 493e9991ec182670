# K14, K77, core-11: a slow server kept, or kept regaining, its leadership

K14 and K77 are from the project's own runs. An independent tester (a model) found the constant delay and core-11, in the core.

- **Symptom.** `no_quorum` with a live majority while the leader's link was slow or lossy. With an fsync of 600 ms on all replicas, the leadership moved with every write.
- **Cause.** Only a server that was down or stalled at that instant lost its rank, and it regained the leadership 2 s later.
- **Fix.** A server whose round trip to all its peers in other sites is 200 ms or more says so in its pings, and ranks last. If all are slow, the order stays.
  A server that has failed twice within 15 s gets no leadership for 15 s, unless the leader cannot keep it.
- **Tests:** `TestSlowLinkOfOneServerCausesNoRefusal`, `TestLossySlowLinkOfOneServerCausesNoRefusal`, `TestEquallySlowDisksKeepTheLeader`.

| `no_quorum` among 1,200 presses | Only the rule for repeated failures | Both rules |
|---|---|---|
| 300 ms of delay; 1 s of jitter; 500 ms of jitter with 10% loss | 14 to 56 each | 0 |
| 100 ms of delay and of jitter with 40% loss | 5 | 0 |

- **Rejected.** Keeping a disk marked as stalled until a fast write: equally slow disks would leave no candidate, and all would fail after the hold-down.
  A leader that hands over whenever its followers are far: with three slow links the leadership would circle. A period of 30 s failed `TestRandomFaults`, which allows 20 s to converge.
- **Cost.** One optional field. The preferred server leads up to 15 s later after repeated failures.
