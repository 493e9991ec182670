# fix-128: a drained server's new disk counted as lost copies

- **Found by** an independent tester (a model) of the stores' fixes. With one other server down, every export failed, and the server's next drain did not end.
- **Cause.** An empty store awaited every peer if a witness knew an earlier run, even one that had handed over all its records.
- **Fix.** A witness does not report a run that ended with a finished drain.
- **Test.** `TestNewDiskOfADrainedServerIsNoLoss`.
- **Cost.** None. Every server must have protocol version 3, before which a removal looks like a drain.
