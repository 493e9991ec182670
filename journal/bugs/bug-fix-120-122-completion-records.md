# fix-120 to fix-122: gaps in the completion records

Found by an independent tester (a model) of the fix of [operator-66](bug-operator-66-attempts-that-differ.md).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| fix-120, a regression | While range 0 had live voters but no majority, a deletion ended no membership | An error in reading the completion ended the request | The request runs after such an error, or after 1.5 s |
| fix-121 | The CLI's retry of `incident open` undid a removal, or reopened the incident | Its command depends on what it reads | It records its completion before it waits for the members |
| fix-122 | A second attempt restarted a cancelled drain. That of a batch with a refusal or a code ended later memberships | They recorded no completion | They do. A repeated batch skips only the search of the groups |

- **Tests,** which failed before: `TestDeletionEndsMembershipsAlthoughRangeZeroDoesNotAnswer`, `TestSecondAttemptOfAnIncidentOrABatchUndoesNothing`.
- **Cost.** With an operation ID, an incident's change and a drain read and write range 0 once more, and wait up to 1.5 s each time.
- **Limit.** Without range 0, or until every server is upgraded, a second attempt can apply again; see [operator-66](bug-operator-66-attempts-that-differ.md).
- **An incident that omitted members** recorded no completion either, and its second attempt reopened it. It now records its warning first, so that the repeated response warns too.
  That costs one more read and write of range 0. `TestSecondAttemptOfAnIncidentThatOmittedMembersUndoesNothing` failed before.
- **Wrong turn.** A warning in the repeated response made the CLI exit with 2 after a successful failover.
- **The same mistake elsewhere.** The first test then failed now and then: the check of the caller asked four ranges with live voters, which could all lack a majority. It now prefers ranges without a failed voter.
