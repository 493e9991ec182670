# compaction-1: a compaction that found corruption blocked the recording index

- **Found by** a model that repeated `TestDamagedRecordingIndexIsReportedAndTheDrainEnds`.
- **Symptom.** In 3 of 32 runs, a server that started with a damaged recording index logged the checksum error, then "a write of recordings does not complete", and its drain did not end within 60 s.
- **Cause.** Pebble calls `BackgroundError` with its mutex held, and `delayBackgroundRetry` never returned after a failure. An operation in progress that needed the mutex then blocked,
  so the store counted as failed only after `haltTimeout`, one minute. No stack of such a server was captured; by the log's times, the blocked operation was the opening.
- **Fix.** In the recording index, whose owner checks for a failure before each operation, the handler returns. `guardedScheduler` then starts no further compaction, which Pebble would repeat without end.
- **Not changed.** The other stores still block. Their commits do not check for a failure, so they would go on confirming writes to a store that cannot be loaded.
- **Tests.** `TestOperationReturnsAfterACompactionHasFoundCorruption` and `TestCompactionOfADamagedTableIsNotRepeated` fail with a blocking handler, and the second also without the scheduler.
  The test on real processes has its race again: 3 of 30 runs failed before the fix, and none of 80 after it.
- **Cost.** If the damage is in a table's properties, Pebble's statistics job reads them five times per second until the restart. That is from its source, and was not measured.
