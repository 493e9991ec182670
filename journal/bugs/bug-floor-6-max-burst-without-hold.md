# A request that never held the floor ended with `max_burst`

- **Found by** an independent tester (a model), on real processes.
- **Cause.** The controller counted from the commit of the grant, although no majority could deliver it.
- **Fix.** It counts from the commit, the end of the turnover or the return of a leader after an outage, whichever is last. The checker no longer accepts that reason for a refusal.
- **Test.** `TestMaximumBurstDoesNotCountTheWaitForAMajority`.
