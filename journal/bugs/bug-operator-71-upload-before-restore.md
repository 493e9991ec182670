# operator-71: a talker discarded its burst before the restore

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `init --authority` or `recover`, a running talker got `upload_refused`. After the restore, its burst got 404.
- **Cause.** The empty range had neither the group nor the ticket's secret, and its refusal was final.
- **Fix.** If the range may have lost the group and lacks it, an unexpired ticket gets `unavailable`, which handsets of `f440436` retry too. If it has the group,
  the ticket is verified again, since the import may have come in between.
- **Test.** `TestTalkerKeepsItsBurstUntilTheEmptiedRangeIsRestored`. Both of the tester's scripts pass.
- **Cost.** If no backup returns the group, the talker offers the burst until its expiry, and only then gets the refusal.

## fix-160: a recreated group, or a raised retention

- **Found by** an independent tester (a model) of the fixes.
- **Cause.** The refusal was still final if the group's name existed again, or the ticket had expired although the backup had a raise.
- **Fix.** After a possible loss, a burst that neither its ticket nor a store defines gets `unavailable`. The talker's retry replaces the second verification.
- **Test.** Two further cases of the same test.
- **Cost.** The refusal comes 7 days after the loss at the earliest. A later restore cannot save a burst whose original expiry has passed.
