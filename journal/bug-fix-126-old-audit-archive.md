# fix-126: an old copy of an archivist's disk counts as caught up (open)

- **Found by** an independent tester (a model) of the fixes. `ringtalk audit` lacked a confirmed entry and succeeded, until a server returned.
- **Cause.** The partial flag is in the archive, and the archive has no lineage.
- **Not tried.** A new lineage could make the archive partial. A reboot would do so too, so the log that a restore reads would be partial after most power failures.
- **Test.** `TestArchivistWithAnOldDiskDoesNotCountTowardsACompleteRead` is expected to fail.
