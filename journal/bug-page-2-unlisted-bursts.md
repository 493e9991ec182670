# page-2: bursts that a page missed offline were never listed (partly fixed)

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** (a) An incident opened, (b) an incident closed, or (c) the user changed groups and back, while the page was offline; (d) the connection failed during the reports.
- **Cause:** The page had no last token for a new group, and dropped that of a group that it left. In (d) one report moves the token past older, unreported bursts.
- **Fix:** A new incident starts at token 0 (a), and tokens are dropped only while the page is connected (c). (b) and (d) are open and untried: they need the page to learn when a catch-up is complete.
- **Test:** `web/e2e/missed_bursts.test.ts`; `known_issues.test.ts` expects (d) to fail.
- **Cost:** None.
