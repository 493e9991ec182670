# operator-65: a restore lost its unused codes after the restore of an older backup

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** The first import gave each record that it changed a new access version. The second took that for a later change of the code.
- **Fix.** An import keeps the version if the handset's role, expiry and revocation stay as they were. Using or replacing a code raises
  the version, so such a code does not return.
- **Rejected.** Keeping the backup's code whenever the replaced record has none would bring back a code that was replaced between the two.
- **Test.** `TestRestoreAfterAnOlderBackupReturnsOnlyUnusedCodes`, which failed on the old code.
- **Cost.** It depends on the import's flag of protocol version 3, so an overlay in an upgrade still loses those codes.
