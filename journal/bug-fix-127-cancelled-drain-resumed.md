# fix-127: a stale peer resumed a cancelled drain on a server with an old disk

- **Found by** an independent tester (a model) of the fix of core-60.
- **Cause.** `resumeDrain` compared a reported drain only with the stored record, and no peer reported the cancellation.
- **Fix.** Peers report the cancellation to the server's later processes, which ignore any older drain.
- **Test.** `TestStalePeerDoesNotResumeACancelledDrainOnAnOldDisk`.
- **Cost.** One more record in answer to each announcement of a server that has cancelled a drain and restarted.
- **Limit.** The drain still resumes if the stale peer answers first, or if every peer that saw the cancellation has restarted.
