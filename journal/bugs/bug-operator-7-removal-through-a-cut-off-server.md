# operator-7: a cut-off server revoked a healthy one

- **Found by** an independent tester (a model), of the operator's tools.
- **Shown:** `remove-server` without `--force` succeeded for a running server, through a server that had lost UDP to the others.
- **Cause:** one unanswered call counted as proof that the server was down.
- **Fix:** the answering server asks every peer for its view of the target, and refuses if any reaches it. Without a majority it answers 503
  `partial_view`. A removal must need no majority, so the client then asks the target's URL and its own URLs, and forces the removal only if none
  reaches the target. A probe over HTTP from the server was rejected: a server that has lost TCP too would learn nothing.
- **Test:** `TestServerBehindOneFailedLinkIsNotRemoved`, beside `TestCutOffServerGivesNoFalseAnswer`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** one call to each server per removal. A program that uses the HTTP API without a majority must pass `force=true`. Servers of f440436 give no view of the target.
