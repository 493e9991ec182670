# fix-63: an incident whose name was used again listed the earlier one's heard bursts as missed

- **Found by:** an independent tester (a model), in the fixes of the page.
- **Symptom:** After a reload and a reconnection, the bursts of the closed incident were listed with "you were offline".
- **Cause:** A new incident started at token 0, which discarded the range that the closed one had left. Tokens continue when a name is used again.
- **Fix:** `OpenTokens.startGroup` continues at the start of that range, and the gateway is asked from there.
- **Test:** `catch_up.test.ts`; `web/e2e/open_tokens.test.ts` (the old page listed 3 bursts for 1).
- **Cost:** None. The page keeps 128 ranges, so it still starts at 0 for an incident whose range has been dropped.
