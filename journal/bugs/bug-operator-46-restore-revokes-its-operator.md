# operator-46: a restore revoked its own operator, and stopped halfway

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** a handset that was deleted after the backup returns as revoked, also if the new holder of its name runs the restore.
- **Fix:** `restore` compares the caller's record in the backup with the present one, and refuses before it loads a range.
  Keeping the caller's access would give it the groups of the deleted handset.
- **Test:** `TestRestoreThatWouldRevokeItsOperatorChangesNothing` failed on the old code.
- **Cost:** one export of a range per `restore --overwrite`.
- **The tester's script** requires the restore to succeed, so it still fails. It now shows the refusal, with no range loaded.
