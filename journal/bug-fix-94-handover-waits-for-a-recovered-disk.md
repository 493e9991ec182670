# A leader with a slow disk waits for a follower that has recovered (open)

- **Found by** an independent tester (a model) of the elections' fixes, in two of two runs.
- **Symptom.** With fsyncs of 950 ms on one of three servers, and two stalls of 1.2 s on another, 3 of 12 groups got `no_quorum` until 3 s after the last stall. No hold ended.
- **Cause,** from the code. Since the fix of core-50, one stall of a follower blocks the handover for `slowDiskPeriod`. That fix stays, because core-50 ended holds.
- No fix has been tried.
