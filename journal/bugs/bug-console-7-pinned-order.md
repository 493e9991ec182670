# console-7 (a): the pinned alarms were not the latest

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** After a server restarted and the page reloaded.
- **Cause:** The board pins the alarms that it gets last, and a restarted server lists them in any order.
- **Fix:** The alarms of each message, up to 1,024, are sorted by arrival. Also, (b) Recordings offers the typed name, since the search knows no closed incident, and (c) Revoke acts once per hold, so a second click's answer does not replace the first.
- **Test:** `web/src/core/statements.test.ts`, a unit test; `web/e2e/missed_bursts.test.ts` for (b) and (c).
- **Cost:** None.
