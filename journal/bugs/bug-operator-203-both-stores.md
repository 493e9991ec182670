# A restart lost audit entries without a mark while both stores took no writes
- **Found by** the author of [operator-203](bug-operator-203-audit-entries-lost.md), as its limit.
- **Fix:** once a record has waited 600 ms for both stores, the server writes an `audit.gap` entry to the state file `audit_gap`, and empties that when a store has the records. The next run appends it.
- **Tests:** `TestRestartLeavesAGapEntryIfAndOnlyIfItLosesRecords` (random sequences) and `TestAuditLogMarksTheEntriesThatARestartLosesWhileBothStoresHaveFailed`.
- **Cost:** no write while either store works.
- **Limit:** the entries are still lost. No mark is left by a crash within those 600 ms, or if the data directory takes no file either.
