# fix-182 (open): a restore drops a lost group's members if its substitute was deleted and created again

- **Found by** an independent tester (a model) of the fixes of restores. It is what remains of operator-83.
- **Cause.** `planCorrection` takes the substitute's deletion for that of the backup's group.
- **Rejected by reading.** Judging by the first creation after the backup. The entries are the same if a restore follows the substitute, and the restored group is then deleted
  and created again. A second restore would then return members whose access had ended, which is worse. The restore names the members that it drops, and `member add` returns them.
- **Test.** `TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedTwice` is expected to fail.
