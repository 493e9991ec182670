# operator-66: a second attempt with the same operation ID applied again

- **Found by** an independent tester (a model), in the operator's tools.
- **Symptom.** After a lost response, the repeated request undid a later retention, demotion or membership, deleted a later contractor, or got 409 for its own creation.
- **Cause.** A range recognized an attempt by the content of its commands. That differs if it has a new code, or depends on a search. The retention ignored the ID.
- **Fix.** The ID omits the codes. A result names the attempt that applied it; another attempt then replaces only the codes, and only if nothing has written those handsets since.
  A deletion, the end of a mutual aid and the retention record their completion in range 0, and a later attempt reads that first.
- **Rejected.** Deriving the code from the ID: a client chooses the ID, so it is no secret.
- **Test.** `TestSecondAttemptOfAnOperationUndoesNothing` failed before.
- **Cost.** One read and one write of range 0 for those three requests.
- **Still open.** An attempt that has not recorded its completion counts as unfinished, so the next one searches again. Refusing to run without range 0 was tried, and caused fix-120.
  `TestSecondAttemptWithoutACompletionRecordUndoesNothing` is expected to fail.
