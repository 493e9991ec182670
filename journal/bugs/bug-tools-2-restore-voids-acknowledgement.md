# A restore voided a valid acknowledgement of an alarm

Also design-5 and dispatch-22.

- **Found by** two independent testers and a reviewer (models).
- **Cause.** A backup has no certificate date for an acknowledgement, so the import stored zero, which every earlier replacement of the dispatcher's device revokes.
- **Fix.** The import dates the certificate and the known access at the acknowledgement, so it works for existing backups too. It also keeps the state `shown`.
- **Test.** `TestImportPreservesEveryFieldOfAnUnresolvedAlarm`, which fails for a new field of an alarm until it is covered.
