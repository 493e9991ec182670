# console-6: the list of incidents was up to 30 s old without saying so

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** "No incident is open." while one was.
- **Cause:** Each poll reads every range, so polls are rare.
- **Fix:** The list states its time and interval.
- **Test:** `web/e2e/missed_bursts.test.ts`.
- **Cost:** None.
