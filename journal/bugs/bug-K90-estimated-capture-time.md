# A frame can play after 400 ms

- **Found by:** The project's own measurements.
- **Symptom:** With a downlink of 400 ms and a wall clock that is 190 ms behind, frames play at 420 ms.
- **Cause:** The age of a frame is estimated from the round trip and the wall clocks. That link and clock look exactly like a
  symmetric link and a right clock.
- **Fix:** **Open.** No exchange of messages measures a one-way delay. The only safe rule assumes that the whole round trip
  lies in one direction; it silences two symmetric links of 200 ms, which is [audio-2](bug-audio-2-slower-link.md).
  No fix is possible: with 210 ms each way and a right clock, every node reads the same clocks and messages as in the symptom, and the
  promise requires those frames to play. The callback queue was examined too, and already drops a frame that it has made late.
- **Test:** `TestWallClockErrorThatHidesAnAsymmetricDelayPlaysNoLateFrame`, expected to fail.

## Late frames with right wall clocks

Seeds 313430, 315527 and 316156 of `ebc35d6` played frames at up to 432 ms. Each had a first handshake on a degraded link, with a round trip of 0.6 to 1.8 s, and frames
that preceded the first comparison of the wall clocks. Above 260 ms, a handset now assumes the worse direction until that comparison.
`TestJoinDuringABurstOnASlowDownlinkPlaysNoLateFrame` played a frame at 408 ms before. The cost is the backlog of a join on such a link.
With that fix alone, two seeds pass. The talker of 315527 still has one frame played at 403 ms, which was not traced.
