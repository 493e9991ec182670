# fix-80: a reload listed the bursts of a closed tab's group as missed

- **Found by:** an independent tester (a model), who tested the page. It was a regression of the fix of page-41.
- **Symptom:** A second tab selected another group and was closed. After a reload, the first tab listed that group's later bursts with the cause `offline`.
- **Cause:** Tabs share the last tokens, but not the selection. Every last token of an unmonitored group counted as that of a group left offline.
- **Fix:** The account names the groups that were left. A tab ignores the other last tokens that it loads, and leaves them stored.
- **Test:** `web/e2e/catch_up.test.ts`, which also reloads after leaving a group offline.
- **Cost:** The optional account field `departedGroups`.
