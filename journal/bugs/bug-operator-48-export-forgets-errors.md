# operator-48: an export with another filter erased the errors of an earlier one

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** An export of one group failed during an outage. After an export of another group, the index had no error, but only 2 of
  the first group's 4 bursts, and `heard.csv` lacked their listener. An hourly `--from 24h` also changes its filter with each run.
- **Cause.** Each run wrote the tables from the manifest, which had neither a burst's error nor that of the search.
- **Fix.** The manifest has both, and the filter of each failed export. Later runs repeat those filters, and only a successful attempt removes an error.
- **Rejected.** Keeping the error until the same filter is given again: a relative period never is. Failing for the errors of other
  filters: one expired burst would fail every later backup.
- **Tests.** `incomplete_export_test.go`; all three fail without the fix.
- **Cost.** One more search per failed filter, and a checksum of its files, until it succeeds. Overlapping periods are merged.
- **Limit.** An interrupted export is not repeated, because the user may have canceled a wrong filter.

## A burst that expires during the outage

- **Cause.** A successful repetition removed the error of the search, although it no longer listed that burst.
- **Fix.** Each page has `latest_expiry`. If that follows the failed search, the index permanently says that recordings of that filter may be absent.
  A store derives it from the expired records that it still has, and from the latest start and expiry of those that it has removed (key `e`, which earlier releases ignore).
- **Rejected.** A row per burst: its description would have to outlast its retention. Keeping every error: most outages lose nothing.
- **Tests.** `TestIndexKeepsTheErrorOfASearchWhoseBurstsExpiredDuringTheOutage`, whose source now reports the expiry, and `TestSearchReportsABurstThatExpiredWhileItsStoresWereDown`.
  `TestIndexKeepsTheErrorOfABurstThatExpiredBeforeItsExport` now requires this row as well.
- **Cost.** The row also appears if the expired bursts had been exported before, were removed ones of another group, or if a store runs `f440436`.
