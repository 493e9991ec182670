# console-4: a demoted or revoked console sounded without end (partly fixed)

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** The emergency tone repeated after the acknowledgement.
- **Cause:** The tone followed a board that no longer got reports.
- **Fix:** The tone and title stop with the role or the access. A failed request of a revoked console still does not name the revocation.
- **Test:** `web/src/core/statements.test.ts`, a unit test.
- **Cost:** None.
