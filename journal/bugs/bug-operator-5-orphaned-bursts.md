# operator-5: a restore orphaned the bursts of a later incident

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** an import dropped the open groups that the backup lacked, and an unknown group had no retention.
- **Fix:** the import keeps them as closed groups. A later restore that has the incident opens it again. Where a rollback
  left nothing to keep, an unknown group has the overlay's retention.
- **Tests:** `TestRestoreClosesAnIncidentThatTheBackupLacks`, `TestBurstsOfALostGroupHaveTheOverlaysRetention`.
- **Cost:** protocol version 3. A lost group with a shorter retention keeps its bursts for the overlay's. Its members are
  lost with it, so only dispatchers can fetch them.
