# operator-90: a restore by `f440436` discarded state of protocol version 3

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Shown.** ann was receive-only in an incident, and then left its source group. A backup followed, and the removal of another member. After `restore --overwrite` with the
  command of `f440436`, ann returned to the incident and could talk. With the present command she stayed receive-only.
- **Cause.** That command encodes a range again if it repeats a removal, and drops the fields that it lacks, such as restrictions and former retentions. Its servers
  drop them too. No format version had changed.
- **Fix.** An export with such state has format version 2, which those servers refuse. Their command keeps that number but lowers the directory's minor version, so
  a present server refuses exactly the ranges that it has rewritten. No such range is imported while the cluster version is below 3, and the present command checks that before its first change.
- **Rejected.** A new version of the manifest: the old command writes its own. A new version of the directory's snapshot: the old command would refuse every restore, even a lossless one.
- **Tests.** `TestImportRefusesAnExportThatThePreviousReleaseHasRewritten` and `TestRestoreChangesNothingIfAServerLacksTheBackupsProtocolVersion` failed on the old code.
  Real processes gave the refusal for the old command, for old servers and for one returned old server.
- **Cost.** The old command stops halfway, and the present one must repeat the restore. Servers of `f440436` need a backup from before the end of the upgrade.
