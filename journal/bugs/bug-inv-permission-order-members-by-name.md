# inv-permission-order: a member that only its name selects followed no group
- **Found by** a reader of the journal (a model). It is the rest of [the earlier fix](bug-inv-permission-order-selection-by-name.md).
- **Cause:** only a member with a group or tag had a selection, and only a selection makes a handset's record report changes. A correction discarded the inputs too.
- **Fix:** a selection by name is an input like a tag: an empty selection, and `is_selected_by_name`. Corrections keep the inputs, and an incident that selects another inherits the flag.
- **Changed:** `incident add --handset` no longer lifts the restriction of a selected group by way of the handset's other groups. The manual never said that it did.
- **Tests:** `named_member_test.go` in `directory/incident` and `directory/restore`.
- **Cost:** one record of inputs per such member.
- **Limit:** a member that was selected only by name before cluster version 5 has no inputs, and cannot be told from one of `member add`. It follows no group until it is removed and selected again.
