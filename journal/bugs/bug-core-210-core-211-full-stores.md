# Full stores lost acknowledged receipts, and gave `offline`

- **Found by:** an independent tester (a model).
- **How it showed:** a restart while the stores were full left listeners `unknown` for good. A handset that started meanwhile was `offline` for a burst that it had played.
- **Cause:** a server confirmed "played live" from memory, and the handset dropped its copy after 5 s. A full store answered as if it had every report.
- **Fix:** every reply follows the write, and the replies of a batch are paced. A full store has an outage; see [the design](../heard-covering-reports.md).
- **Test:** `TestReportOfLiveAudioOutlastsARestartWithFullStores`, `TestHeardIsNotOfflineForAListenerWhoseJoinTheStoresRefused`.
- **Cost:** the reply no longer shares the datagram of a refresh: 0.9 of 124 datagrams per listener and burst in the budget's workload, whose row `out SubscribeReply` rose from 2.9 to 3.8.
