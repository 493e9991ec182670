# K62: stored JSON of another shape stopped the page

- **Found by:** the project's own review of the browser gateway; the second case is a lead of an independent tester (a model).
- **Symptom:** The page threw at each tick, and could raise no alarm. After one failed write to IndexedDB, a restored burst had 48 of 58 frames, shifted.
- **Cause:** Stored values were cast, and chunks were joined without their sequence.
- **Fix:** Malformed fields and alarms are dropped when they are read. A chunk starts at the last confirmed write, and is restored at its sequence.
- **Test:** `web/e2e/storage.test.ts`.
- **Cost:** None known.
