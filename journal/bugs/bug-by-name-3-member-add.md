# A member that `member add` brought into an incident followed no group

- **Found** by an independent tester (a model), with random sequences on three servers.
- **Symptom:** it could talk after its groups had made it receive-only, also after `incident add --group` or `--handset` had selected it.
- **Cause:** a command only updated inputs that a selection had created, and a selection created none for an existing member.
- **Fix:** with `keeps_named_inputs`, which needs cluster version 5, a command that adds a member by name also selects it by name, as `--handset` does. Its record then reports its groups. Until that report, an unnamed permission has its default.
- **Tests:** `TestMemberThatACommand...` in `directory/incident` and `directory/restore`. **Cost:** one lapse and one record of inputs for each such member.
- **Changed test:** the model of `TestRandomCommandSequencesAgreeWithAModel` had the bug as a rule: after `member remove`, no group counted. It now follows the manual. For a handset that returns during an outage and ends without a group, it accepts each permission that the group has granted, because two ranges deliver in either order.
- **Still open** (`member-add-groups`): a member without inputs, such as one from before cluster version 5, because the permissions that were named for it are unknown. And a member that only a named permission keeps after it has left: it follows no unselected group.
