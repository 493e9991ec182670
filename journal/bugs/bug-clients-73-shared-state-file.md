# clients-73: two instances of a handset erased each other's saved alarms

- **Found by** an independent tester (a model), in the clients.
- **Cause.** Each save replaced the file with one instance's state. The file of bursts had the same fault.
- **Fix.** An instance replaces or removes a file only if it has the content that this instance last read or wrote. Otherwise it writes the next of
  seven spares. A start reads all, and merges them into one. Earlier releases read only the first file.
- **Test.** `TestInstancesThatShareAFileKeepEachOthersAlarms`, which failed before. The tester's script passes.
- **Cost.** One read per save. Two instances that write one file at the same moment were left to [fix-116](bug-fix-116-concurrent-saves.md).
- **Rejected, not built.** A lock, because a paused instance would block the other's alarm.
