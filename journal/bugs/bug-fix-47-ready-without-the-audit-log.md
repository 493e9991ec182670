# fix-47 = fix-50: a server was ready before it had the audit log

Found by two independent testers (models), in the fix of operator-4.

- **Symptom.** Replacing three disks in turn, each after `/readyz`, lost up to 27,000 of 60,000 entries.
- **Cause.** Readiness ignored the audit archive. Peers noticed an empty replica of range 0 after up to 5 s, and shared one rate limit with all servers.
- **Fix.** A replica of range 0 is ready once its stored cursor for each other live replica has reached what that one had at its first answer.
  The question starts the copy at once, and the three replicas share a rate limit of their own.
- **Test:** `TestAuditLogSurvivesTheReplacementOfEachDiskAsSoonAsAllServersAreReady`, which failed before.
- **Cost.** Readiness waits for the copy, which is paced to 1.7 MB/s per peer. A peer of `f440436` is not awaited.
