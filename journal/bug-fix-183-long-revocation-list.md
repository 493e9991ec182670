# fix-183 (open for enrollments): with every handset in the revocation list, `restore --range 0` ends holds of other ranges

- **Found by** an independent tester (a model) of the fixes of restores. It is a regression of operator-81, for a replacement overlay that was filled without a restore.
- **Shown.** Six servers with links of 20 Mbit/s, and 40,000 imported crews. During `restore --overwrite --range 0`, two and four of eight holds ended. The servers sent 155 MB instead of 47.
- **Cause.** Each new handset of a replacement overlay had an entry, so the list had 1.8 MB. A new generation of range 0 makes every server need all of it before it accepts frames.
- **Fix.** The new crews of one command share an entry, with 6 bytes of each ID (`new_crews.go`). Of that entry and a handset's own, the later one gives the role.
  The same handsets are demoted at the same time as before, so operator-81 stays fixed. Imports into restored ranges use it too.
- **Result.** The list has 247 kB. In two runs of the tester's script, every listener played all 1,500 frames, and the servers sent 60 and 56 MB.
- **Tests.** `TestNewCrewsOfAReplacementOverlayShareAnEntryOfTheRevocationList` failed on the old code, with 21,438 bytes for 500 crews instead of under 5,000.
  `TestRestoreKeepsOnlyTheNamedRoleOfANewCrew` checks the order of the two kinds of entry, also while only range 0 is restored.
- **Cost.** A new field, from protocol version 3. If the prefix of an earlier certificate's ID equals a new crew's, it is crew until its role changes: under 1e-9 per certificate with 100,000 crews.
- **Failed attempt.** Sending a long list to a session at most every 3 s: one and two holds still ended, with 139 and 146 MB. The transport already omits a copy of an unacknowledged message.
- **Rejected.** Undoing operator-81, which leaves stolen devices and demoted operators their access. One entry per range: it would demote every dispatcher until the restore.
  Looking up the record when a server meets an earlier privileged certificate: a console's role is checked synchronously, and the record's range can be down.
- **Open.** Each enrollment still needs an entry of its own, with its date, so by the code 40,000 of them give the same long list.
  `TestEnrollmentsInAReplacementOverlayDoNotLengthenTheRevocationList` is expected to fail. It shows the cause, not the ended holds, and replaces the same test for new crews.
- **Untried.** Sending a new generation's list as a difference to the previous generation's.
