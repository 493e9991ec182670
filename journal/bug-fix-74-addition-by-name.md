# fix-74: adding a selected member by name was not audited, and a restore dropped it

- **Found by** an independent tester (a model), in the fixes of restore.
- **Cause:** a change that only ended a member's selection counted as no change.
- **Fix:** it is audited, with `is_named`.
- **Test:** `TestRestoreKeepsASelectedMemberThatWasLaterAddedByName` failed on the old code. The tester's script passes.
- **Cost:** one audit entry.
