# page-42: a second tab erased the missed bursts of the first

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** After a tab in another group had heard a burst, a reload of the first tab had lost its notice.
- **Cause:** A tab that changed any part of its catch-up state stored all of its own copy.
- **Fix:** Changes are merged for each burst, and tokens for each group.
- **Test:** `web/e2e/catch_up.test.ts`.
- **Cost:** None.
