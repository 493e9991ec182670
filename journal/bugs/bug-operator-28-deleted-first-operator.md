# operator-28: after `handset delete operator`, the documented restore stopped halfway

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** `init --authority` issues credentials of that name, and the restored list revoked them.
- **Fix:** if the first operator imports a range with a certificate from after its deletion, demotion or expiry, that counts as a
  new enrollment, with an audit entry. Its earlier certificates stay refused.
- **Rejected:** importing those ranges last. An interruption there would still leave the CA key unable to finish the restore.
- **Test:** `TestNewFirstOperatorRestoresABackupThatDeletesItsName`.
