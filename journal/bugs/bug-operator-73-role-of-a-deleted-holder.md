# operator-73: a restored name had the role operator, although its last holder was a crew

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** A deletion cleared the role and the expiry, so the import had nothing to limit those of the backup.
- **Fix.** A deletion stores both in `successor_access`. The restore of a backup without that name keeps the field, and a new holder clears it.
- **Test.** `TestRestoredNameHasAtMostThePrivilegesOfItsLastDeletedHolder` failed on the old code.
- **Cost.** A few bytes per deleted name. It applies to deletions from protocol version 3 on.
