# `incident add --handset` lifted the restriction of a selected group

- **Found** by an independent tester (a model), with random sequences on three servers: adding an unrelated tag changed a member's permissions.
- **Symptom:** a handset that was no member, and receive-only in a selected group, got the floor through an unselected group. Its next change of any group or tag corrected that.
- **Cause:** a new selection by name has no groups, so the handset's record compared it with all standing groups and reported nothing.
- **Fix:** the selection is partial if the incident selects groups, so the record reports once. Until then the member has what its standing groups permit.
- **Test:** `TestHandsetThatJoinsByNameGetsThePermissionsOfItsSelectedGroup`. **Cost:** one lapse for each such member.
