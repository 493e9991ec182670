# access-55: `incident add` ignored the incident's earlier groups

- **Found by** `TestIncidentAgreesWithAModelAfterRandomChanges`, in a search for further members of T4. 7 of 60 seeds failed.
- **How it showed:** a crew joins the selected group north after the opening, and `incident add` then brings it in by a tag or another
  group. It could talk although north made it receive-only, or was silenced although north let it talk.
- **Cause:** a selection has only the request's groups, and the handset's record compared the permissions only with those.
- **Fix:** a selection that extends an incident with groups has `is_partial`. The record answers it with a lapse, from which the
  incident derives the member with all its groups. It applies from protocol version 3.
- **Cost:** one more lapse and assignment per member of an `incident add`. The wrong permission lasts for that exchange.
- **Rejected:** reading the earlier groups during the request, which makes it wait for more ranges.
- **Not in the model:** members added by name, roles, deletions, crews without a group, concurrent changes and faults.
