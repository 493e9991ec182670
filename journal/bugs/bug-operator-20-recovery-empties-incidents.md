# operator-20: `recover` removed members from open incidents

- **Found by** an independent tester (a model), in the tools of operators. A regression of the fix for operator-1.
- **Cause:** memberships were copied into an empty range. The new records had no tags, and reported them as lost.
- **Fix:** after a rollback, an undefined record's tags are unknown, not empty.
- **Test:** `TestIncidentKeepsItsMembersWhileTheirRangeAwaitsItsRestore`.
