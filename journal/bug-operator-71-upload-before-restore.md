# operator-71: a talker discarded its burst before the restore

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `init --authority` or `recover`, a running talker got `upload_refused`. After the restore, its burst got 404.
- **Cause.** The empty range had neither the group nor the ticket's secret, and its refusal was final.
- **Fix.** If the range may have lost the group and lacks it, an unexpired ticket gets `unavailable`, which handsets of `f440436` retry too. If it has the group,
  the ticket is verified again, since the import may have come in between.
- **Test.** `TestTalkerKeepsItsBurstUntilTheEmptiedRangeIsRestored`. Both of the tester's scripts pass.
- **Cost.** If no backup returns the group, the talker offers the burst until its expiry, and only then gets the refusal.
