# operator-49: after a restore during an upgrade, `heard` listed a removed member

- **Found by** an independent tester (a model), as a lead in the tools of operators.
- **Symptom:** with one of three real servers on `f440436`, a member that had been removed before a burst was listed for it after `restore --overwrite`, also after the upgrade.
- **Cause:** the replicas apply [fix-46](bug-fix-46-heard-after-restore.md) only from protocol version 3 on.
- **Fix:** before that version, `restore` exports each range and merges its membership intervals into the snapshot. With one, two and three old servers the list is right.
- **Test:** `TestSnapshotForAPartlyUpgradedClusterKeepsLaterMemberships` fails without the merge.
- **Cost:** one more export per range during an upgrade.
- **Rejected:** merging the closed groups too. An old replica keeps its closed copy of an incident that a second restore reopens, and with it the access of removed members.
- **Limit:** the old command and an import through the API do not merge. The repair of records after `restore --range` still needs every server upgraded.
