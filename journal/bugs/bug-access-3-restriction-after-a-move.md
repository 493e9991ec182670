# access-3: a move between source groups lifted a restriction

- **Found by** an independent tester (a model), in access control.
- **Cause:** the restriction was a flag of the member, which the lapse deleted.
- **Fix:** an incident stores each restriction by name, as the dispatcher set it. Only a change or a removal by name ends it, and the
  permissions are the lower of it and what the groups give. `incident add --handset` no longer lifts one either.
- **Tests:** `TestIncidentRestrictionSurvivesAMoveBetweenSourceGroups`, which was an expected failure, and `TestOnlyAChangeByNameLiftsAnIncidentRestriction`.
- **Cost:** protocol version 3. An earlier restriction is taken from the member's permissions.
