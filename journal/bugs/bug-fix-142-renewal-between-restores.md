# fix-142: a replaced device that renewed between two restores kept its access

- **Found by** an independent tester (a model) of the directory.
- **Shown.** New servers got an older backup, a replaced device renewed its certificate, and the latest backup followed. The device still talked and read the audit log.
- **Cause.** A replacement is stored as the earliest valid issue date, and the renewed certificate is later than that.
- **Fix.** The record's `min_renewed_issued_at_s` has the earliest issue date of a renewed certificate. An import that brings the revocation of that certificate
  revokes the handset, unless its date also covers the renewals.
- **Rejected.** Comparing only `enrolled_at_s` needs no field, but also revokes the handset whenever the replacement has renewed.
- **Test.** `TestRenewalBetweenTwoRestoresDoesNotUndoAReplacement`, which failed with the old import.
- **Cost.** The replacement needs a new code too, since no earliest date refuses only the later certificate. So does a replacement that renews between the restores,
  if its predecessor had renewed before the older backup. The fix needs protocol version 3.

## The first operator

- **Cause.** Its name was exempt, because a revocation would lock out the restore itself, and perhaps the last operator.
- **Fix.** `restore` and the server refuse that import until `renew-operator`, a revocation or a new code has ended the renewed certificate.
  `restore` also refuses at its start if the rule above would revoke its own caller.
- **Tests.** `TestRestoreWaitsForTheRevocationOfARenewedDeviceOfTheFirstOperator` failed on the old code. Also `TestImportIsRefusedAfterAnOperatorHasRenewedARevokedCertificate`.
- **Cost.** One more command in that case, one read per import of that range, and one more export per `restore --overwrite` of another operator.
  The server's check precedes the import, so it misses a renewal between the two.
