# console-3: a change with an unknown outcome was reported as failed

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** "were not added", and the dispatcher was a member afterwards.
- **Cause:** `joinGroups` discarded the status.
- **Fix:** Each change of the console that gets a status of 500 or more says that its outcome is unknown, and why.
- **Test:** `web/src/core/statements.test.ts`, a unit test.
- **Cost:** None.
