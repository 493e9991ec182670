# A backup from a partial view succeeded, and `restore --range` loaded all alarms and audit entries

- **Found by** reading the code after the fixes for operator-8 and review-2.
- **Cause:** `backup` only passed the warning on. `restore` applied `--range` to the snapshots alone, so an old backup could reopen alarms.
- **Fix:** such a backup fails, and goes to `FILE.partial`, since its groups may be the only copy. `--range` loads no alarm, and the audit
  log only with range 0, whose replicas hold it.
- **Tests:** `TestBackupFromAPartialViewFailsAndKeepsTheEarlierFile`, `TestRestoreOfOneRangeAddsNoAlarmAndOnlyRangeZeroTheAuditLog`.
