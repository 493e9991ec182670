# A later `ReportUnheard` did not replace `live`, and replaced an earlier reason

- **Found by:** an independent tester (a model).
- **How it showed:** `live` for an order that a gateway had discarded. A radio did not replay a suppressed burst that also lost to another group.
- **Cause:** The servers take the highest count, and the handset kept the latest reason.
- **Fix:** A lowered count has a revision, which replaces higher ones. `SetPendingOutput` withholds the count while frames are queued. Reasons have the precedence of the servers' answers.
- **Test:** `TestFramesThatAreDiscardedAfterTheReceiptAreNotHeard`, `TestBurstWithPendingOutputIsNotHeardYet`.
- **Cost:** A handset keeps 32 counts per group. An older burst becomes `unknown` if it is corrected.
