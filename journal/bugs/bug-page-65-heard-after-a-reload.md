# page-65: `heard` stayed `unknown` for bursts that were missed before a reload

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** The page listed two missed bursts, and `heard` said "may or may not have heard" for both.
- **Cause:** The page reported no burst that preceded its load, because an earlier load might have played it.
- **Fix:** It saves the time up to which its counts of played frames are complete, and reports the bursts that ended at least 3.5 s before it.
- **Test:** `web/e2e/reconnection.test.ts`, which failed before.
- **Cost:** None. A burst between the last save and the next load stays `unknown`.
