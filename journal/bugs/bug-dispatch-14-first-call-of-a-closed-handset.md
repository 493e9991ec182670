# dispatch-14: `heard` stayed `unknown` for a callee that was closed
- **Found by** an independent tester (a model).
- **Cause:** a negative answer needed a state from before the burst, and a handset has none for its first call with a peer.
- **Fix:** a new run reports the ended calls of its first profile as not joined. If that is the first state of a call, and the run has the earlier runs' unsent receipts, no join preceded it.
- **Tests:** `TestCalleeThatWasClosedDuringItsFirstCallWasOffline`, `TestCallThatAnEarlierRunPlayedStaysHeard`.
- **Cost:** up to 32 reports at a start. Without saved receipts, or before the last 32 peers, the answer stays `unknown`.
