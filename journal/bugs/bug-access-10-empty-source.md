# access-10: an empty group did not count as a source

- **Found by** an independent tester (a model), in access control.
- **Cause:** an incident derived its sources from its members.
- **Fix:** the change carries the groups and tags that the dispatcher selected.
- **Test:** `TestEmptyGroupCountsAsAnIncidentSource`, which was an expected failure.
