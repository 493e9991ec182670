# An interrupted restore or change of the overlay's retention undid later changes

- **Found by** the author of the fix of [fix-2](bug-fix-2-abandoned-change.md), in a search for the same mistake.
- **Symptom** (in simulation): after a partition, an import removed a member that had been added since, and a shorter retention replaced a
  later, longer one.
- **Cause:** neither had a base, and neither noticed that its client had gone.
- **Fix:** an import's log entry has a condition: the same generation, and no client's write later than 1 s after the import started.
  A retention that is over 1 s old is refused if the setting has changed since its arrival. Both answer 503 `superseded`.
- **Tests:** `TestAbandonedImportDoesNotUndoLaterChange` and `TestAbandonedRetentionDoesNotUndoLaterOne` fail without the checks.
- **Limit:** a write in the import's first second counts as concurrent, by the servers' wall clocks. With no such allowance, a range with
  frequent changes could never be restored.
- **Cost:** one read per imported range; protocol version 3.
