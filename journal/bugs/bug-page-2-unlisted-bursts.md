# page-2: bursts that a page missed offline were never listed

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** (a) An incident opened, (b) an incident closed, or (c) the user changed groups and back, while the page was offline; (d) the connection failed during the reports.
- **Cause:** The page had no last token for a new group, and dropped that of a group that it left. In (d) one report moves the token past older, unreported bursts.
- **Fix:** A new incident starts at token 0 (a), and tokens are dropped only while the page is connected (c). For (b) and (d) the page keeps [open ranges](bug-page-11-late-upload-after-reload.md); an incident that ends leaves one for all of its later tokens. An incident that both opens and closes while the page is offline never reaches its profile, and is not reported.
- **Test:** `web/e2e/missed_bursts.test.ts`; `web/e2e/open_tokens.test.ts`, `catch_up.test.ts`.
- **Cost:** None.
