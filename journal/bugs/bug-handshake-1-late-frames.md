# handshake-1: frames play late after a first handshake through one server's queue

- **Found by:** Seed 1300912 of `274a643c` with `--stub-cryptography`: three listeners played frames at 401 to 430 ms. The seed has another execution now.
- **Cause:** One traced listener had a round trip of 3 ms to other servers, and of 242 ms, nearly all on the downlink, in its new session to a degraded server.
  `EstimateClockBias` takes a round trip whose samples vary little for distance, so it corrected only 55 ms of an error of 120 ms.
- **Test:** `TestHandshakeThroughQueueOfOneServerPlaysNoLateFrame` plays a frame at 420 ms. It is expected to fail.
- **Failed attempt:** Attributing at most `maxSiteRoundTrip` to distance left 400.2 ms.
- **Second failed attempt:** Attributing nothing to distance once the excess is above that limit gives at most 382 ms for 16 pairs of delays, and leaves lte_trace and delay_spikes
  unchanged with two seeds. For 30 s it also makes frames older on a link that really became slower, or from a site over 72 ms away.
  `TestBurstThatWasQueuedBeforeTheLinksBecameSlowerLosesNoFrame` then fails, so the bug is open.
