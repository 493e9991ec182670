# operator-40: new replicas of range 0 were ready without the audit log

- **Found by** an independent tester (a model), in the tools of operators.
- **Symptom:** three new servers took range 0, and all servers were ready within 8 s. The loss of one founder's disk then left 20,048 of 100,000 entries.
- **Cause:** the check of [fix-47](bug-fix-47-ready-without-the-audit-log.md) asked only the present replicas, which were all new.
  A former replica also fell back to the rate that all servers share.
- **Fix:** a server that has been a replica is unready, and keeps the replicas' rate, until the present ones have its archive. Every server
  assumes that of its previous run. A new replica also goes on waiting for a peer that is replaced during the copy.
- **Failed attempt:** recognizing a former replica by the cursors in its archive. A sole founder has none.
- **Test:** `TestAuditLogIsOnItsNewArchivistsAsSoonAsAllServersAreReady`. The old code kept 9,610 of 10,000 entries, and none after a restart.
- **Cost:** the former replica is unready during the copy, at 1.7 MB/s.
