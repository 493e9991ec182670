# page-5: a crew was told that help was called off, and no dispatcher knew

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** A withdrawal that followed the acknowledgement showed as "Alarm withdrawn, and acknowledged". On a small screen an unsent withdrawal was hidden.
- **Cause:** The text ignored the order of the two, and consoles show only open alarms. The offline notice preceded that of the withdrawal.
- **Fix:** The page says that help may be coming, unless it saw the withdrawal stored before the acknowledgement. Consoles show a notice of such a withdrawal. An unsent withdrawal follows only unsent alarms. Withdraw affects one alarm, whose notice names its group (page-8 d).
- **Test:** `web/e2e/alarm_visibility.test.ts`.
- **Cost:** A stored alarm has a new optional field. A console that was not running at the acknowledgement shows no notice.
