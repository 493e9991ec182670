# fix-46: after a restore, `heard` listed the wrong members for the bursts since the backup

- **Found by** an independent tester (a model), in the fixes of restore.
- **Cause:** the correction dated each removal at the restore, and the import discarded the memberships that began after the backup.
- **Fix:** an import takes the former members and their dates from the group that it replaces, and ends that group's other memberships.
- **Test:** `TestRestoreKeepsTheMembersOfLaterBursts`.
- **Limit:** a range that lost all its replicas has no such group.
