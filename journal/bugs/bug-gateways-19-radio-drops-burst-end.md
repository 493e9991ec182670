# A radio dropped the end of a burst that it reported as heard

- **Found by** an independent tester (a model). 1.1 s of a buffered burst were never written.
- **Cause.** Passing the backlog on ahead of time filled the buffer, which counted as a blocked output. Discarded audio was not reported.
- **Fix.** Early frames do not count as a stall. Each queued frame has a mark, which is either written or reported as unheard.
- **Test.** `TestEndOfABurstPassesOnItsWholeBacklog`.
- **Cost.** None.
