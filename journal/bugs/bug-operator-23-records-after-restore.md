# operator-23: after `restore --range`, receive-only members talked in a new incident

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** only absent memberships were copied, so records kept later permissions and memberships.
- **Fix:** the servers compare both copies in full; see [rollback-repair.md](../rollback-repair.md).
- **Test:** `TestRecordsFollowTheirRestoredGroup`.
