# fix-70, fix-73: a new replica of the audit log ignored the one that it replaced

- **Found by** an independent tester (a model), in the fixes of the audit log.
- **Symptoms.** With one failed audit store, a drain made every backup partial (fix-70). If a sole founder crashed during its handover, a fifth of the log passed as complete (fix-73).
- **Cause.** A new replica counted the copies of the present replicas, even partial ones, and no others.
- **Fix.** It asks while it is a learner, and counts each archive that was whole then, also a replaced one. Without a majority of those,
  reads are partial until each has arrived, answers, or is removed. The error names the servers.
- **Tests:** `TestAuditLogStaysCompleteAfterADrainBesideAFailedStore` and `TestAuditLogIsPartialWhileAnUnfinishedPredecessorIsDown` failed on the old code. The tester's scripts pass.
- **Cost:** two fields between servers. A server that is lost during such a handover must be removed before reads are complete.
- **Limit:** the awaited servers are not stored. [fix-93](bug-fix-93-released-archivist.md) replaced that list.
