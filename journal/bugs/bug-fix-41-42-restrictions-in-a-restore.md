# fix-41, fix-42: a restore confused an incident's restrictions with what its groups gave

- **Found by** an independent tester (a model), in the fixes of restore.
- **Symptoms:** a departure from a source group became a removal by name if the member had also been restricted (fix-41).
  A restriction was lost if the backup lacked the member, or its group limited it as much (fix-42).
- **Cause:** the audit log had only effective permissions, from which the correction guessed the restriction.
- **Fix:** an incident's audit entry also has each member's restriction. The correction repeats that separately, also for a
  handset that is no member, and repeats the effective permissions as derived ones.
- **Tests:** `TestRestoreSeparatesAnIncidentsRestrictionFromLaterLapses`, `TestRestoreKeepsRestrictionsThatTheBackupsMembersDoNotShow`.
- **Limit:** entries from before protocol version 3 have no restriction, and are repeated as before.
