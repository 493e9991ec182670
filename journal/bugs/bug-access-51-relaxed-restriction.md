# access-51: relaxing a restriction made a member permanent

- **Found by** an independent tester (a model), in access control.
- **Cause:** `--max-priority 2` after `--max-priority 1` raised a stored permission, which counted as an addition by name.
- **Fix:** only a raise of what the member's groups and tags gave counts.
- **Test:** `TestRelaxedRestrictionDoesNotMakeAnIncidentMemberPermanent` failed on the old code. The tester's script passes.
- **Cost:** if a group and a restriction set the same limit, exceeding the group's takes a second `member add`. [fix-91](bug-fix-91-reverted-permission.md) removed that cost.
