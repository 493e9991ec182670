# files-2: a damaged recording index was not reported, and blocked a drain

- **Found by** an independent tester (a model), of damaged files.
- **Shown:** after one inverted bit in a table of the index, `status` listed no fault, and `drain` did not end.
- **Cause:** corruption blocked the goroutine that found it forever, so the repair pass never got its answer. Only writes changed the store's state.
- **Fix:** in every store, a read that finds corruption or an I/O error fails the store and returns. Only Pebble's background work still blocks, so that it
  does not spin. A failed read of recordings starts a commit, which reports the store as failed. The drain then ends, and the partners restore the copies.
- **Test:** `TestDamagedRecordingIndexIsReportedAndTheDrainEnds`. Without the fix its drain does not end in 60 s. A single bit in the middle of the file did not
  show the bug, because nothing read that block, so the test damages a third of the file.
- **Cost:** none.
