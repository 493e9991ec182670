# fix-93 (open): a replaced archivist of f440436 counts as copied at once

- **Found by** an independent tester (a model), in the fixes of the audit log, at ebf6e2a (2 of 2 runs). It is a gap in the fix of fix-73, not a regression.
- **Promises:** DIR-14, BACKUP-1, UPG-1, API-8.
- **Symptom.** A sole founder of f440436 has 100,000 entries. Three new servers take range 0, all four are ready, and the founder is killed.
  `audit` returns 0 entries with exit status 0 and no warning, and `backup` writes a regular file. The entries return with the founder.
  With a founder of the new version, readiness is 503 and both commands fail.
- **Cause.** A peer of protocol version 2 refuses `audit_arrival`. `auditCatchUp.checkCopy` then records it as whole and `isCopied`,
  although its copy starts only at its next check (5 s). `listAwaited` omits it, and the new archivists clear their partial mark.
- **Test:** `TestAuditLogIsPartialWhileAnUnfinishedPredecessorOfVersion2IsDown` is expected to fail. Its founder is the current code, which announces
  version 2 and refuses `audit_arrival`. In 3 of 3 runs the read returned 992 of 10,000 entries without an error. It checks neither readiness nor `backup`.
- **Suggested fix.** Record such a peer with `isCopied` false, so that it is awaited. Then confirm the copy with a method
  that f440436 has: `audit_page` with `Archivists` set to this server returns an empty page once this server has all of the peer's records.
  Set `isCopied` only then. The peer's last arrival keeps advancing under load, so check that the confirmation still ends and a rolling upgrade becomes ready.
- **Trial.** With only the first step (`isCopied` false), the assertion passes. That step alone never confirms the copy, so it was not kept.
  The confirmation was not attempted, for lack of time.

## Also: fix-74 remains while one server runs f440436

- **Symptom** (minor, not a regression). A restore dropped 3 of 60 incident members that both the backup and the live state had,
  for example after a backup, `member add storm X` and `member remove lines X`.
- **Cause, from reading the code.** `isChangeByName` requires `accessMinorVersion`, which commands carry only once the cluster has protocol version 3.
  Until then, adding a selected member by name leaves no audit entry with `is_named`, so the restore drops the member with its source group.
- **Suggested fix, not attempted.** The version check must stay, since replicas of both versions must apply a log entry alike.
  The restore could instead keep a member of the backup whose selection has lapsed if the live incident has it by name.
- **Test:** none yet.
