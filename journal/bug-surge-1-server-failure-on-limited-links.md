# surge-1 (open): a server's failure during a surge on limited links gives presses `no_quorum`

- **Found** by the developer of the fix of [fix-130](bug-fix-130-slow-listeners-on-limited-links.md), which describes the one attempt: it left 1 failing seed in 54, instead of 2.
- **Symptom.** One of 72 seeds failed. In seed 94, 21 of 935 requests get `no_quorum` when one server is killed.
- **Cause.** Not traced. The tests of K52 and seeds-1 run other scenarios.
- **Test.** `TestServerFailureDuringASurgeGivesNoPressNoQuorum` is expected to fail. Its seed is fixed, since each takes about 5 s.
