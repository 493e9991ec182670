# fix-43: a restore reopened a closed incident whose name was used again

- **Found by** an independent tester (a model), in the fixes of restore. Since db4a863 its members also lost its recordings.
- **Cause:** the correction knew only the latest creation, deletion and change of each member, which were the second incident's.
- **Fix:** the history keeps every change. An incident is corrected with those before its first close, and that close is repeated
  with its original version, so that its members get no burst of the later group.
- **Test:** `TestRestoreKeepsAnIncidentClosedWhoseNameWasUsedAgain`.
- **Cost:** a restore holds each later change of a member in memory, not only the latest (not measured).
