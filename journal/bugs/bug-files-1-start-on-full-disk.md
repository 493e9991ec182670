# files-1 = review-1: a server did not start on a full disk

- **Found by** two independent testers (models), of damaged files and by review.
- **Shown:** with no free space the start hung, and logged 39,000 records in 8 s. With 8 KiB free the server exited.
- **Cause:** Pebble flushes its log when it opens a store, and repeats a failed flush without a delay. Nothing was served before that.
- **Fix:** the server first writes and deletes as much as the flush needs. If that fails, it syncs the log, opens the store read-only, and leaves the flush to
  the first write, which stalls like any write to a full disk. A failed flush or compaction is repeated after 200 ms. A reserve file was rejected: whatever
  filled the disk can take its space, and it serves only one restart.
- **Test:** `TestStoreOpensOnAFullVolumeAndWritesOnceThereIsSpace`, which fails without the fix. The tester's script passes.
- **Cost:** each start writes 512 KiB plus the log's size per store, without a sync. A server that has no store of ranges yet, and no space for one, exits with that cause.
