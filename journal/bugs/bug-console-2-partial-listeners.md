# console-2: an incomplete list of listeners looked complete

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** Without a majority, "Who heard this?" omitted the members without a report.
- **Cause:** The dialog ignored `is_membership_unknown`.
- **Fix:** It shows a warning.
- **Test:** `web/e2e/missed_bursts.test.ts`, which sets the field in the reply.
- **Cost:** None.
