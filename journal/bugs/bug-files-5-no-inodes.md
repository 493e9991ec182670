# files-5: a volume without inodes gave `storage_failed`

- **Found by** an independent tester (a model) of damaged files and full volumes, who expected `disk_full`.
- **Cause and fix.** `AppendSegment` did not map ENOSPC from creating the file to `ErrFull`. It does now, at no cost.
- **Test.** `TestVolumeWithoutInodesIsFull`. The case was not repeated on real servers.
