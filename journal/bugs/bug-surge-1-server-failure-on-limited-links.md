# surge-1 (open): a server's failure during a surge on limited links gives presses `no_quorum`

- **Found** by the developer of the fix of [fix-130](bug-fix-130-slow-listeners-on-limited-links.md), which describes the one attempt: it left 1 failing seed in 54, instead of 2.
- **Symptom.** One of 72 seeds failed. In seed 94, 21 of 935 requests get `no_quorum` when one server is killed.
- **Cause,** traced for two presses of seed 94 at `115ba052` with the fix of fix-172. The failed server's bursts take the other links to 140% of their usable rate. The new leader drops the requests
  that arrive before its first commit, 260 ms after its election. The handset then repeats only every 500 ms, and the full links drop or delay the `overloaded` that answers it.
- **Failed attempt.** The leader kept those early requests and answered them after its first commit. Both presses still failed, since its link dropped those answers too.
- **Rejected.** Reporting such a timeout as `overloaded` would change only the name, and hide a real lack of a majority from the user and the checker.
- **Test.** `TestServerFailureDuringASurgeGivesNoPressNoQuorum` is expected to fail. Its seed is fixed, since each takes about 5 s.
