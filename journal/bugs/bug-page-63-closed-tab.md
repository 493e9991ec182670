# page-63: the remaining tab did not upload the speech of a closed one

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** The recording had 0.4 of 1.96 s until a reload, and there was no notice.
- **Cause:** A tab listed the saved bursts only when it loaded.
- **Fix:** It lists them every 5 s, and takes each over when its tab's lock ends.
- **Test:** `web/e2e/tabs.test.ts`, which failed before.
- **Cost:** One read of IndexedDB every 5 s.
