# inv-permission-order: `incident add --handset` detached a member from its group's restrictions
- **Found by** a reader of the journal (a model), and reproduced in the simulator: a later `--receive-only` in the group did not reach the incident.
- **Cause:** a selection by name discarded the member's inputs.
- **Fix:** if it changes no permission, it counts as `member add` without limits. That is a new field of the command, set from cluster version 5.
- **Failed attempt:** keeping the inputs whenever nothing is raised ignored a selection that lowers a permission (`TestDerivedChangeReplacesThePermissionsOfACrewWithoutGroups`).
- **Test:** `TestMemberThatIsSelectedAgainByNameStaysAndFollowsItsGroup`.
- **Still open:** a member that only its name selects, or whose permissions that selection or a restore changes, follows no group. Two changes within the clocks' difference can apply in the wrong order, by reading: steps of all clocks by a minute and by an hour between them did not show it.
