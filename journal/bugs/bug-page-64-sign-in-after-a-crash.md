# page-64: a crash of the browser lost a new sign-in

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** Chromium was killed 3 s after a sign-in. The code was spent, and an unsent alarm stayed on the device.
- **Cause:** The account was only in localStorage, which the browser writes to disk late.
- **Fix:** A sign-in is first synced to IndexedDB. A starting page repeats it if localStorage lacks its number and its key still exists.
- **Test:** `web/e2e/browser_crash.test.ts`, which failed before.
- **Cost:** One sync for each sign-in. Only the latest sign-in is kept, without the servers that the page learned of afterwards.
