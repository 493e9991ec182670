# operator-83: a group that was created before the restore made it drop the backup's members

- **Found by** an independent tester (a model) of the operator's tools.
- **Shown.** On new servers, `group create lines ann` preceded the restore. The restored group and its incident then had only ann, and the others were reported as removed.
- **Cause.** `planCorrection` took any later creation for a deletion and a re-creation.
- **Fix.** A creation counts as that only after a deletion. Removals and restrictions in the substitute still apply. If the audit log lacks a deletion, the members' tombstones still count as removals.
- **Test.** `TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedAgain` failed on the old code. The tester's script passes.
- **Cost.** None.

An independent tester (a model) of the core reported operator-83 too, as core-80. Its script passes.
