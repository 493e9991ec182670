# web-1: Emergency raised no alarm if the page stalled while it was held

- **Found by:** a developer (a model), who searched for other effects of [K120](bug-K120-first-burst.md).
- **Symptom:** Emergency was held for over 0.6 s and released during a stall of the main thread. No alarm was raised.
- **Cause:** A timer raised the alarm, and the release cancelled it. After a stall, Chromium delivers input before overdue timers.
- **Fix:** A release or a slide compares the timestamps of the two input events, and raises the alarm if they are 0.6 s apart.
- **Test:** `web/e2e/stalls.test.ts`, which failed before.
- **Cost:** None known.
