# fix-183: with every handset in the revocation list, `restore --range 0` ends holds of other ranges

- **Found by** an independent tester (a model) of the fixes of restores. It is a regression of operator-81, for a replacement overlay that was filled without a restore.
- **Shown.** Six servers with links of 20 Mbit/s, and 40,000 imported crews. During `restore --overwrite --range 0`, two and four of eight holds ended. The servers sent 155 MB instead of 47.
- **Cause.** Each new handset of a replacement overlay has an entry, so the list had 1.8 MB. A new generation of range 0 makes every server need all of it before it accepts frames.
- **Failed attempt.** Sending a long list to a session at most every 3 s: one and two holds still ended, with 139 and 146 MB. The transport already omits a copy of an unacknowledged message.
- **Undone attempt,** `9ae6403b`. The new crews of one command shared an entry, with 6 bytes of each ID. The list had 247 kB, no hold ended in two runs, and the import
  passed at 8 Mbit/s. It caused [wrong access](bug-fix-220-222-shared-entries.md), which is worse than this bug, and did not help enrollments.
- **Rejected.** Undoing operator-81, which leaves stolen devices and demoted operators their access. One entry per range instead: it would demote every dispatcher until the restore, and each enrollment needs its own entry anyway.
- **Fix.** See [lost-ranges](../lost-ranges.md).
