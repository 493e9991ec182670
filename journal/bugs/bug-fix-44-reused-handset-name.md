# fix-44: `restore --range` gave a deleted group to the new holders of deleted handsets' names

- **Found by** an independent tester (a model), in the fixes of restore.
- **Cause:** the group was gone when the handsets were deleted, so no removal was audited, and the correction ignored `handset.delete`.
- **Fix:** the deletion of a handset counts as its removal from every restored group, unless it was added again later.
- **Test:** `TestRestoredGroupOmitsHandsetsThatWereDeletedAfterIt`.
