# `heard` said `offline` of a handset whose join no store had

- **Found by:** an earlier session's model test; inv-heard-store by a review of the journal (a model).
- **How it showed:** A handset joined, played and crashed together with the servers, or while the stores or its own store took no writes.
- **Cause:** Its previous state was taken to last until the next stored one.
- **Fix:** The join leaves with the subscription, and is stored at once at the first frame. Each store keeps its outages. If two had one during the burst, an absence needs a later report. A handset whose own store is slow tells the servers which burst it has begun. A running instance owns its file of receipts.
- **Test:** `TestHeardIsNotOfflineForAListenerWhoseJoinNoStoreHas`, `TestHeardIsNotOfflineForAListenerWhoseJoinTheStoresRefused`, `TestHeardIsNotOfflineForAListenerWhoseOwnStoreTookNoWrite`, `TestAnswerFromALastReportMayChangeUntilTheNextOne`.
- **Cost:** One small write per store every 5 s. A short window remains; see [the design](../heard-covering-reports.md).
