# core-72: after eight failed fsyncs a handset never saved an alarm again

- **Found by** an independent tester (a model), in the core.
- **Cause.** A save can fail after it has replaced the file. Since [clients-73](bug-clients-73-shared-state-file.md), the handset then took that content for another instance's, and moved to the next of eight files.
- **Fix.** A file that has the content of a failed save counts as the handset's own.
- **Test.** `TestSaveThatFailsAfterReplacingItsFileUsesUpNoSlot`, which failed before.
- **Cost.** None known.
