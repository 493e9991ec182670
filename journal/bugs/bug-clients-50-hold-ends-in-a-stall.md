# A hold that ended during a SIP gateway's stall lost its speech, and the cut recording was complete

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** The gateway was paused. After a pre-emption 50 of 100 packets were stored, at the time limit 140 of 185, and after a lease expiry 50 of 110.
- **Cause:** The handset stated the burst's end before the bridge had read the RTP socket. Frames that the handset refused after the hold were dropped too.
- **Fix:** If a gateway's frames lag by over 100 ms when its hold ends, the handset releases the floor as before but keeps its copy open (`IsBurstOpen`).
  The proxy reads for 200 ms, declares the frames and states the end. The handset takes as many as the hold's duration allows, which needs no arrival times.
- **Same mistake elsewhere:** A BYE during the stall overtook the audio in 1 of 3 real runs (50 of 150 stored). A call now ends no earlier than 200 ms after a stall.
- **Rejected:** Keeping every revoked burst open would add the frames in transit to it, so that every listener would miss its end.
- **Tests:** `TestSpeechIsRecordedIfTheHoldEndsDuringAStall`, `TestSpeechOfAStallIsRecordedOnlyForTheDurationOfItsHold`. They replace an expected-to-fail
  test that required `SendFrame` after the hold, which a real handset refuses. The old code always fails the pre-emption, and the hang-up in 4 of 10 runs.
- **Cost:** Only after a stall, the caller's next floor request or call waits up to 200 ms. An alarm does not. Listeners get no live end of such a burst.
