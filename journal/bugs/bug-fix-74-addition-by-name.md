# fix-74: adding a selected member by name was not audited, and a restore dropped it

- **Found by** an independent tester (a model), in the fixes of restore.
- **Cause:** a change that only ended a member's selection counted as no change.
- **Fix:** it is audited, with `is_named`.
- **Test:** `TestRestoreKeepsASelectedMemberThatWasLaterAddedByName` failed on the old code. The tester's script passes.
- **Cost:** one audit entry.

## During a rolling upgrade

- **Symptom:** with one server of f440436, a restore dropped 3 of 60 members. The same happened if the upgrade ended between the addition and the restore.
- **Cause:** that audit entry needs protocol version 3, since replicas of both versions must apply a command alike.
- **Fix:** an import ends the selection of each member that the replaced incident has by name. Before version 3, the command does that.
- **Test:** `TestRestoreKeepsAMemberThatWasAddedByNameDuringAnUpgrade` failed on the old code in both variants.
- **Cost:** none. If the incident's range is lost too, nothing knows of such an addition.
