# fix-3: a timely withdrawal was called late on a device whose clock is ahead

- **Found by:** an independent tester (a model), who reviewed the fix of page-5.
- **Symptom:** The page said "without your withdrawal", although the dispatcher had acknowledged a withdrawn alarm.
- **Cause:** It compared a time of the device with one of a server. The 30 minutes for which an acknowledged alarm is repeated had the same mistake.
- **Fix:** Only the order in which the page saw the two counts. If the withdrawal is stored but that order is unknown, the text says "perhaps". The 30 minutes run on the device's clock.
- **Test:** `web/e2e/emergencies.test.ts`.
- **Cost:** If a partition hid an earlier acknowledgement, the page says "withdrawn, and acknowledged"; the consoles show their notice when it heals.
- **Also checked:** The mistake of clients-10 is absent: a press searches all open alarms of the page.
