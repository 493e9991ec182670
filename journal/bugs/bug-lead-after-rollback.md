# Three more ways in which a rollback gave access

- **Found by** reading the code after the fixes for K33 and operator-22.

| Symptom | Fix | Test |
|---|---|---|
| A handset whose record was lost kept its certificate and role, but was not listed and could not be deleted | The repair recreates an undefined record from the audit log | `TestHandsetWhoseRecordWasLostStaysListed` |
| Between a rollback and its first corrections, a removed member could fetch bursts | The leader answers no question about entitlements until then | `TestRemovedMemberIsNeverEntitledAfterARollback` |
| An incident forgot a removal by name if the backup lacked that member, so its groups brought it back | The removal is repeated for non-members too | `TestRestoreKeepsTheRemovalOfAMemberThatTheBackupLacks` |

- **Cost:** fetches are unavailable for one read of the last day's audit entries after a recovery. The leader of an empty range reads the whole log.
