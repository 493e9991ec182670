# console-20: alarms behind a dialog were reported as shown

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** Three of five alarms were visible, and all five senders read "shown on a console".
- **Cause:** A dialog hides the tabs with `visibility`, which `IntersectionObserver` ignores.
- **Fix:** A row also checks its computed visibility. The same tester's lead is fixed too: a sender is told if its device cannot save an unsent alarm.
- **Test:** `web/e2e/emergencies.test.ts`.
- **Cost:** None.
