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
- **Limit.** A burst that no search listed, and that expires before its servers return, leaves no row. An interrupted export is not
  repeated, because the user may have canceled a wrong filter.
