# fix-181: a role that nobody named outlasted the restore

- **Found by** an independent tester (a model) of the fixes of restores.
- **Shown.** On new servers, a roster without roles was imported before the restore. A dispatcher and an operator were crew at once, and still after the restore.
- **Cause.** A new record's default role counted as a decision that was later than the backup's.
- **Fix.** Only a named role counts, so the restore returns the backup's.
- **Test.** `TestImportReplacesTheDefaultRoleOfAHandsetThatWasCreatedAgain` failed on the old code. The tester's script passes its checks after the restore.
- **Rejected.** Leaving the earlier certificate its role until the restore, which the script also demands. The handset is listed as crew, so it would administer unseen: that is operator-81.
  A roster that then named the role crew would agree with the record, and so send no change either.
