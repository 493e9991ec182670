# fix-182: a restore dropped a lost group's members if its substitute was deleted and created again

- **Found by** an independent tester (a model) of the fixes of restores. It was what remained of operator-83.
- **Shown.** On new servers, `lines` was created, deleted and created again with only ann. After the restore, bob and cy were reported as removed.
- **Cause.** `planCorrection` took the substitute's deletion for that of the backup's group.
- **Fix.** If the first creation after the backup follows no deletion, a later deletion removes only the members that its audit entry names. An entry without `members` still removes all.
- **Rejected by reading.** Judging by the first creation alone. If a restore follows the substitute, and the restored group is then deleted and created again,
  a second restore would return members whose access had ended. That deletion names them, so the fix keeps them removed.
- **Test.** `TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedTwice` has both cases, and failed on the old code. The tester's script passes.
- **Cost.** None.
