# page-20: a change of role during a press left the microphone open

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** The group still heard the user after the finger was lifted.
- **Cause:** The console replaced the handset, and the removed button got no `pointerup`.
- **Fix:** A button releases its held controls when it is removed. An Emergency hold that is not complete by then is cancelled.
- **Test:** `web/e2e/emergencies.test.ts`.
- **Cost:** The change of role ends the press.
