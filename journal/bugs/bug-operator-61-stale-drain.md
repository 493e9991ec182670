# operator-61: a cut-off server removed an active one without `--force`

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** it had missed `drain --cancel`, and its own table's state `left` replaced the check for a majority.
- **Fix:** that state counts only if the server itself reports it, or a majority is reachable.
- **Test:** `TestServerThatMissedACancelledDrainDoesNotRemoveTheActiveServer` failed on the old code. The tester's script passes.
- **Cost:** without a majority, the API answers 503 for a drained and stopped server too. The CLI then probes its URL, as for any other.
