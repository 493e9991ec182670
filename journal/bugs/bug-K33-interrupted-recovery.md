# K33: an interrupted `recover`, or the HTTP API, brought removed members back

- **Found in** the project's own documents, as a limit.
- **Cause:** only the command line repeated the removals.
- **Fix:** the range's leader does, and the import endpoint corrects a snapshot first; see [rollback-repair.md](../rollback-repair.md).
- **Tests:** `TestRangeRepeatsRemovalsThatItsSurvivorLacks`, `TestImportThroughTheAPIKeepsARemoval`.
  `TestLargeGroupFollowsRestoreOfEarlierDefinition` required the removed member to hear again. It now runs with and without the removal.
- **Cost:** protocol version 3; a read of the later audit log, and of every range per pass.
