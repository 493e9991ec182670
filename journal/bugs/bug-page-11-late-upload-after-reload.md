# page-11: a late upload was not reported after the listener's reload

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A listener heard the start of a burst whose talker lost coverage, and reloaded. The rest was uploaded and never listed as missed.
- **Cause:** The page stored one token per group, and moved it past any burst that had been reported or had fallen silent. Only the gateway's memory had the unresolved ones.
- **Fix:** The page stores the ranges of tokens that it has not accounted for, and how many of their frames it played. Only a complete report, the talker's own end marker
  or a dismissal closes a token. Each new primary gateway queries the open ranges. This also fixes page-2 (b, d) and page-8 (c).
- **Test:** `web/e2e/open_tokens.test.ts` (all three tests failed before), `web/src/core/catch_up.test.ts`.
- **Cost:** A hold without frames stays open, so a page keeps its latest 128 ranges. Each costs a query at a change of the primary gateway; they are spaced by up to 2 s. `EventBurstEnded` has `FrameCount`.
- **Failed attempts:** One watermark at the lowest open token was rejected: a single empty hold would pin it, and every later burst would be reported again.
