# K87: a forward step of the device's clock ended a page's hold

- **Found by:** the project's own review of the browser gateway.
- **Symptom:** In Chromium a step of one hour ended the hold. The same step refused a pending request with "No majority", and a
  listener whose clock was stepped by 0.5 s once per second played 112 of 400 frames.
- **Cause:** `performance.now()` and the audio clock stop during a suspend on some systems, so the page adds each forward jump of
  the wall clock to its own. A step and a suspend give the same readings. The lease was converted to that clock once, the timeouts
  used it too, and the offset to the gateway's clock stayed wrong until the next regular ping.
- **Fix:** A jump widens the bounds of the offset, and causes a ping. The expiry stays on the gateway's clock, so the lease is valid,
  expired, or unknown until the pong. While it is unknown the microphone is off, and the hold then resumes under its token. The talker
  is told at once, and afterwards that a part is missing. Timeouts use `performance.now()`.
- **Rejected:** Capturing during that round trip, and discarding the frames after a suspend. It would lose no speech, but enable
  the microphone after an expired lease.
- **Test:** `web/e2e/clock_steps.test.ts` and `lease.test.ts`. They replace the expected-to-fail test, which required of
  `readClock` the opposite of `clock.test.ts` for the same readings, so that no code could pass both.
- **Cost:** A step beyond the remaining lease removes one round trip of the talker's speech. A listener loses one round trip and
  its jitter buffer. Saved bursts have the optional field `hasGap`, which older pages ignore.
