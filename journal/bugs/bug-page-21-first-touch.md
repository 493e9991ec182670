# page-21: the first touch of a newly opened page sent no speech

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A hold of Emergency or Talk took the floor, sent no frame, and ended after 3 s with a false reason.
- **Cause:** A touch activates a page only when it ends, so the audio context stayed suspended.
- **Fix:** The context is resumed once the microphone is open, which browsers also accept.
- **Test:** `web/e2e/emergencies.test.ts`, in Chromium's touch emulation.
- **Cost:** None.
