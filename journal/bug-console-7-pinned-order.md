# console-7 (a): the pinned alarms were not the latest

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** After a server restarted and the page reloaded.
- **Cause:** The board pins the alarms that it gets last, and a restarted server lists them in any order.
- **Fix:** The alarms of each message, up to 1,024, are sorted by arrival. Cases (b) and (c) are open.
- **Test:** `web/src/core/statements.test.ts`, a unit test.
- **Cost:** None.
