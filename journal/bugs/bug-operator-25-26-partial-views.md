# operator-25, operator-26: a partition hid an alarm, and a large site counted as the majority

- **Found by** an independent tester (a model), of the operator's tools, against the fixes of operator-7 and operator-8.
- **Shown:** `alarm list` printed an empty list although its first server, which was cut off, had returned an alarm. A cut-off site with three of
  five servers took its view for complete: it hid the other sites' alarms, and revoked a healthy server without `--force`.
- **Cause:** the client dropped a partial view once it had a complete one. A majority was a count of servers, but service follows the ranges' voters.
- **Fix:** the client asks all its servers for their alarms, and adds to the best answer every press that this one does not know as acknowledged.
  A view is complete if the servers that answer are a majority of the voters in most ranges, which at most one side of a partition is.
  Range 0 alone was rejected: the loss of two of 96 servers would have made every view partial.
- **Test:** `TestAlarmOfACutOffServerIsListed` and `TestCutOffSiteWithMostServersHasAPartialView`. Each fails without its fix. The tester's script passes in its three variants.
- **Cost:** `alarm list` and `backup` send one request per URL, and wait up to 3 s for a server that hangs.
