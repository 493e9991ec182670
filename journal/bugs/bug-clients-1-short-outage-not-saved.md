# A crash lost the speech of earlier short outages

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** After 15 outages of 0.7 s and a crash, about 275 of 1,515 frames were missing from the recording.
- **Cause:** A burst was saved only after 900 ms without any acknowledgement, but frames expire after 385 ms.
- **Fix:** An acknowledgement that skips frames marks the burst as one to save (`ObserveTalkGap`).
- **Test:** `TestSpeechOfAShortOutageSurvivesACrashOfItsHandset`.
- **Cost:** After such a gap, the handset rewrites its burst file every 500 ms until the burst ends.
