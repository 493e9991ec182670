# operator-76: a restore invalidated the tickets of later groups

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A talker that was offline during a restore got `upload_refused`, if its group's first grant followed the backup.
- **Cause.** A floor's ticket key was random and created at its first grant, and an import replaced all floors.
- **Fix.** A range gets a root key before its first export. Later floors derive their keys from it, and a replica verifies with the derived key
  even without the floor. So a backup also covers later groups on new servers. The importing server adds the range's present keys
  to the snapshot, which covers the backups of earlier releases on running servers.
- **Rejected.** Merging the keys when the import is applied: replicas of `f440436` would not. Accepting an unverified ticket after a restore: a member could forge a past burst.
- **Test.** `TestTalkerUploadsAfterTheRestoreOfABackupThatPrecedesTheFirstGrant`. The tester's three cases pass, and so does a later incident on new servers.
- **Cost.** One read of the keys per exported or imported range, and one write at its first export. Under a leader of `f440436`, an import first exports the range.

## A range that accepts no write at its first export

- **Fix.** The exporting server adds the key to the backup itself, and repeats the write until it succeeds.
- **Test.** `TestBackupsOfARangeWithFullDisksAuthenticateLaterTickets`.
- **Cost.** One pending write per such range.

## Still open

A backup from before protocol version 3 has no root key. An unstored key is also ineffective if the exporting server restarts, or a grant or another server's key precedes it.
If all servers are then lost, no copy of the later keys exists. `TestBackupOfAMixedClusterAuthenticatesLaterTickets` is expected to fail.

- A leader of `f440436` draws random keys, which no later release can reconstruct.
- **Rejected.** A root key derived from `authority.key`, the only other secret that survives: servers do not have it.
  A pending key in a mixed cluster's backup: an import through a server of `f440436` would give it only to the upgraded replicas.
