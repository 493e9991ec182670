# fix-116: two instances that saved at the same moment erased one alarm

- **Found by** an independent tester (a model), in the clients. It is the remainder of [clients-73](bug-clients-73-shared-state-file.md).
- **Cause.** The comparison of a file's content and its replacement were not atomic.
- **Fix.** Both run under a non-blocking `flock` of `FILE.lock`. An instance that finds it locked writes the next spare, so a paused instance delays no alarm.
- **Test.** `TestInstancesThatSaveConcurrentlyKeepEachOthersAlarms`, which failed before.
- **Cost.** A second read and a temporary empty file per save. A system without `flock` writes as before.
- **Refuted: Windows.** `GOOS=windows go build ./client` fails, as it does at `f440436`. Both supported systems have `flock`; only a file system can lack it.
