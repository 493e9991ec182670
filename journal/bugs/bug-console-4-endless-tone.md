# console-4: a demoted or revoked console sounded without end

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** The emergency tone repeated after the acknowledgement.
- **Cause:** The tone followed a board that no longer got reports.
- **Fix:** The tone and title stop with the role or the access. A request of a page that no server accepts fails with that reason.
- **Test:** `web/src/core/statements.test.ts`, a unit test, and `web/e2e/storage.test.ts`.
- **Cost:** None.
