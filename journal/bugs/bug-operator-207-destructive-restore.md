# A restore destroyed state, or did not say what it kept

- **Found by** an independent tester (a model) (operator-205, 206, 207 and 213).
- **Symptom.** It revoked a standby's servers and operator, emptied the ranges that a partial backup lacked, and silently kept two later settings. A backup wrote nothing while the audit stores were full.
- **Cause.** The checks before a restore did not read the snapshots' revocations or restore state. Only a partial view of the audit log led to a partial file.
- **Fix.** Both cases are refused before any change, with their remedy; a server also refuses the missing range. The output names a partial backup and each differing setting. Any failure to read the audit log or the alarms gives a partial file. Sparing the standby's certificates was rejected: nothing distinguishes them from the revoked ones.
- **Tests.** `TestRestoreRefusesToRevokeTheServersOrTheOperatorOfItsTarget`, `TestRangeThatABackupLacksReplacesNoWorkingOne`, `TestRestoreNamesTheSettingsThatItKeeps`, `TestBackupWithoutAnyAuditLogWritesItsRanges`. `TestRestorePreservesEveryFieldOfTheDirectory` fills every field by reflection, and found no loss.
- **Cost.** A restore decodes each snapshot of a working range once more.
