# access-13: `incident add` discarded a restriction in transit

- **Found by** an independent tester (a model), in access control.
- **Cause:** the new selection kept the incident's outdated permissions, and its version made the lapse in transit void.
- **Fix:** a handset's record reports a lapse whenever an incident's assignment permits more than its groups do.
- **Test:** `TestExtendingAnIncidentKeepsARestrictionInTransit`, which was an expected failure.
- **Rejected:** keeping the source's earlier version in the selection, which misses members that a tag selects.
