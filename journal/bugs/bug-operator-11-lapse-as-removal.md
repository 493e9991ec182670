# operator-11: a restore turned a departure from a source group into a removal by name

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** every lost change was repeated as one by name. That also made a group's restriction permanent in the incident.
- **Fix:** if all of a member's lost changes followed from its groups and tags, they are repeated and audited as such.
  A removal that only a tombstone shows still counts as one by name.
- **Test:** `TestMemberReturnsToAnIncidentAfterARestore`.
