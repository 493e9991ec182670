# fix-40: an incident that selected another lifted its restriction at any later change of a group

- **Found by** an independent tester (a model), in the fixes of restore.
- **Cause:** a member inherited its sources and permissions but not its restriction, so the next lapse derived them from its groups.
- **Fix:** a new member inherits the restriction, unless another selected group permits more.
- **Test:** `TestIncidentInheritsTheRestrictionsOfASelectedIncident`.
