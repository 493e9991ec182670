# compaction-1: a compaction that finds corruption blocks its store (open)

- **Found by** a model that repeated `TestDamagedRecordingIndexIsReportedAndTheDrainEnds`.
- **Symptom.** In 3 of 32 runs, a server that started with a damaged recording index logged the checksum error, then "a write of recordings does not complete", and its drain did not end within 60 s.
- **Cause,** from Pebble's source and the logs; no stack of such a server was captured. Pebble calls `BackgroundError` with its mutex held, and `delayBackgroundRetry` never returns after a failure.
  A commit that is in progress then blocks, so the store counts as failed only after `haltTimeout`, one minute. Whether the drain ends after that was not measured.
- **No fix was tried,** for lack of time. If the handler returned, Pebble would repeat the compaction without end, in every store.
- **Test.** `TestOperationReturnsAfterACompactionHasFoundCorruption` is expected to fail.
