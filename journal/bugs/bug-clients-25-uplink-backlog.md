# The gateway's uplink lost or delayed speech after a stall

- **Found by:** A lead of an independent tester (a model), in the SIP gateway. Shown by a unit test.
- **Symptom:** After a stall of 460 ms, packets of 10 ms lost speech, and packets of 120 ms kept the delay. With 20 ms, the
  gateway caught up faster than the 32 frames in 385 ms that a handset accepts; by reading, it ignored that error and lost
  the frames.
- **Cause:** The backlog was counted in packets, and the catch-up had no limit.
- **Fix:** The backlog is counted in audio, and any 400 ms have at most 10 extra frames.
- **Test:** `TestUplinkRecoversFromAStallWithAnyPacketLength`.
- **Cost:** Catching up on 0.5 s takes about 1 s.
