# page-40: a crash of the browser lost an unsent alarm

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** Chromium was killed 2 s or 30 s after an emergency in a dead zone. After its restart the page had no alarm.
- **Cause:** Alarms were only in localStorage, which the browser writes to disk late.
- **Fix:** Each save also goes to IndexedDB with strict durability. At its start the page takes the later copy of each alarm, by press,
  withdrawal and state. localStorage remains, because other tabs and older pages read it.
- **Test:** `web/e2e/browser_crash.test.ts`, `alarms.test.ts`.
- **Cost:** One sync for each change of an own alarm; the alarm does not wait for it. The sign-in is still only in localStorage, so a crash
  seconds after it needs a new code, and the alarm is sent then.
