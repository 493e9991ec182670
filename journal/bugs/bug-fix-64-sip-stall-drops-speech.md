# A stall above 0.5 s removed a SIP caller's speech from a complete recording

- **Found by:** An independent tester (a model), who tested the fix of clients-25.
- **Symptom:** After a pause of the gateway of 1.5 s, 200 of 250 frames were stored, and the recording was listed as
  complete.
- **Cause:** The uplink dropped its oldest packets beyond 25, and later frames took their sequence numbers.
- **Fix:** The queue holds 10 s, which exceeds the lease and the media timeout. If it still overflows, it takes no more, the
  caller is told that the floor is revoked, and the queued speech is forwarded.
- **Test:** `TestSpeechOfAStallIsForwardedWhole`, `TestCallerIsToldWhenItsSpeechOverflowsTheQueue`.
- **Cost:** After a stall, listeners hear the speech late, and the gateway needs twice the stall to catch up.
