# stores-7: shortening a retention destroyed the reports of earlier bursts

- **Found by** an independent tester (a model) of the stores.
- **Cause.** A report got the group's present retention, and was discarded if that was `off`.
- **Fix.** If the group may have had a longer retention, a receipt gets at least its burst's expiry, and a change of state from before the group's last change gets the longest retention.
  Giving every report the longest retention was rejected: it would keep reports of groups that are not recorded.
- **Tests.** `TestReportOnAnEarlierBurstIsKeptAfterRecordingIsTurnedOff`, `TestReportLastsAsLongAsItsBurstAfterTheRetentionIsShortened`.
- **Cost.** In such a group, a server without the burst in memory looks it up once.
