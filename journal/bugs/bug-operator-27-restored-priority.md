# operator-27: `restore --range` lifted a priority limit in an incident

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** the correction of restored records ignored the priority.
- **Fix:** it includes it, the servers compare both copies, and until then the record cannot raise a permission.
- **Test:** `TestRestoredRecordLiftsNoRestrictionInAnIncident`.
