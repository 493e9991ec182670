# fix-93, and the rest of fix-73: a partial audit log passed as complete

- **Found by** an independent tester (a model), in the fixes of the audit log.
- **Symptom.** Three new servers took range 0 from a sole founder of f440436, and all were ready. With the founder killed, `audit` returned 0 of 100,000
  entries without a warning. With a founder of the new version, it also took a restart of the new servers.
- **Cause.** Archives counted as complete unless a predecessor was known to be missing. That knowledge was in memory, and a peer of version 2 counted as copied at once.
- **Fix.** Completeness needs evidence: the whole archives of a majority of the archivists, or the archive of every server. Reads and a new archivist's
  catch-up use that one rule, so lost memory can only make a log partial. The copy from a peer of version 2 is confirmed by its empty `audit_page`
  or, since that never comes under load, by a transfer that is not full.
- **Exception.** Servers that `recover` has declared lost are not awaited, or its repair would not end before `remove-server`. That list is in memory.
- **Rejected, not built:** storing the awaited servers. That misses successors that lose their disks or are replaced in turn.
- **Tests:** `TestAuditLogIsPartialWhileAnUnfinishedPredecessorIsDown` replaces the expected failure, and adds restarts.
  Also `TestReadinessAwaitsTheAuditLogOfABusyPredecessorOfVersion2` and `TestAuditLogDoesNotAwaitTheServersLostInAForcedRecovery`. The tester's script passes.
- **Cost.** While most archivists are new, any server that is down makes reads partial. Archivists then call every server, as at a cluster's first start.
  Beside a peer of f440436, a restarted archivist's readiness waits for that peer's next check, about 5 s.
