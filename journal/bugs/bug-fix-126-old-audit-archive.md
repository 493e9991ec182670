# fix-126: an old copy of an archivist's disk counted as caught up

- **Found by** an independent tester (a model) of the fixes. `ringtalk audit` lacked a confirmed entry and succeeded, until a server returned.
- **Cause.** The partial flag was in the archive, and the archive had no lineage.
- **Fix.** The archive has its own lineage marker, and is whole only within the lineage in which it caught up.
- **Rejected.** Treating a new lineage like an empty disk. After a power failure of all sites, the log would need every server of the overlay. An archive that was whole
  is instead *unproven*, and the three archivists together suffice. Like the recovery of a range, that assumes that at most one of them has an old disk.
- **Tests.** `TestArchivistWithAnOldDiskDoesNotCountTowardsACompleteRead`, which was expected to fail, and `TestAuditLogIsCompleteOnceEveryArchivistHasRebooted`. The tester's script now gets the warning.
- **Cost.** After an archivist's reboot, the log is partial while another is down or has a failed store. Each commit also writes the marker, without a sync.
