# A frame can play after 400 ms

- **Found by:** The project's own measurements.
- **Symptom:** With a downlink of 400 ms and a wall clock that is 190 ms behind, frames play at 420 ms.
- **Cause:** The age of a frame is estimated from the round trip and the wall clocks. That link and clock look exactly like a
  symmetric link and a right clock.
- **Fix:** **Open.** No exchange of messages measures a one-way delay. The only safe rule assumes that the whole round trip
  lies in one direction; media.md says that this leaves no time for live audio above a round trip of about 250 ms. It was not
  built. The callback queue was examined too, and already drops a frame that it has made late.
- **Test:** `TestWallClockErrorThatHidesAnAsymmetricDelayPlaysNoLateFrame`, expected to fail.
