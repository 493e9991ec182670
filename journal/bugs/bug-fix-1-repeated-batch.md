# fix-1: a request with the changes A, B, A skipped the second A

- **Found by** an independent tester (a model), who tried to break the fix of [core-7](bug-core-7-late-command.md).
- **Cause:** each batch of a request counted its equal commands anew, so both got one operation ID.
- **Fix:** a request has one `Origin`. The Go client's repetitions of a batch's unanswered changes now also share the operation ID.
- **Test:** `TestBatchAppliesEqualLargeChangesAgain` failed on the old code.
