# page-7: a burst that scan interrupted was listed as lost audio

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** The wrong cause in History.
- **Cause:** The page reported `frames_lost` for frames that the gateway had omitted, which replaced the gateway's reason.
- **Fix:** The page gives a reason only if it did not play a frame that arrived.
- **Test:** `web/src/core/statements.test.ts`, a unit test.
- **Cost:** None.
