# page-6: signing out, or a new code, discarded unstored speech

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** Speech from a dead zone was never uploaded, and nothing said so.
- **Cause:** Bursts were kept under the ID of the enrollment.
- **Fix:** A later enrollment of the same name inherits that ID for its bursts. The sign-out dialog and the sign-in form say that speech is unstored.
- **Test:** `web/e2e/dead_zones.test.ts`.
- **Cost:** One more key in localStorage for each name.
