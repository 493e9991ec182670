# page-43: a replay that ended offline was never reported

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** `recording heard` kept saying `frames_lost` of a crew that had replayed the burst.
- **Cause:** The page sent `replayed` once.
- **Fix:** It is one of the playout reports, which each new primary gateway gets, and stays in the account until one has had it for 30 s.
- **Test:** `web/e2e/catch_up.test.ts`.
- **Cost:** The optional account field `unreportedReplays`.
