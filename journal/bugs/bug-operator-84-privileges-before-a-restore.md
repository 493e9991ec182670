# operator-84: a revocation or a new code before a restore erased the backup's expiry or demotion

- **Found by** an independent tester (a model) of the operator's tools.
- **Shown.** On new servers, a contractor that was revoked before the restore lost its expiry. A code between two restores undid the later backup's demotion of an operator.
- **Cause.** An import took the role and the expiry from the record with the higher `access_version`, which a revocation or a code raises without deciding either.
- **Fix.** A record's `privilege_versions` says when each was last set, and an import compares those. The field counts only while it names the record's `access_version`,
  so a record of an earlier release, or one that the revocation list has repaired, behaves as before.
- **Rejected.** Keeping the lower role and the earlier expiry: it would lose a promotion in the backup. Validating the field by its values: a role that changed and changed back in a lost history would seem old.
- **Test.** `TestImportKeepsTheRoleAndTheExpiryThatWereSetLast` failed on the old code. Both of the tester's scripts pass.
- **Cost.** Three integers per handset. The fix needs protocol version 3.
