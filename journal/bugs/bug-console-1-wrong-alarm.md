# console-1: a click acknowledged another crew's alarm

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** With five alarms, a double click on a pinned one acknowledged two.
- **Cause:** A row counted as moved when its index changed, and the index of a pinned row stayed equal while it moved.
- **Fix:** `useSettled` measures the control's position on the screen after each render, less the user's scrolling. Notices and Revoke use it too. A control that moves away and back is no longer active at once.
- **Test:** `web/e2e/alarm_visibility.test.ts`.
- **Cost:** One measurement of each such button per render.
