# handshake-1: frames play late after a first handshake through one server's queue

- **Found by:** Seed 1300912 of `274a643c` with `--stub-cryptography`: three listeners played frames at 401 to 430 ms. The seed has another execution now.
- **Cause:** One traced listener had a round trip of 3 ms to other servers, and of 242 ms, nearly all on the downlink, in its new session to a degraded server.
  `EstimateClockBias` takes a round trip whose samples vary little for distance, so it corrected only 55 ms of an error of 120 ms.
- **Test:** `TestHandshakeThroughQueueOfOneServerPlaysNoLateFrame` played a frame at 420 ms.
- **Failed attempt:** Attributing at most `maxSiteRoundTrip` to distance left 400.2 ms.
- **Second failed attempt:** Attributing nothing to distance once the excess is above that limit gives at most 382 ms for 16 pairs of delays, and leaves lte_trace and delay_spikes
  unchanged with two seeds. For 30 s it also makes frames older on a link that really became slower, or from a site over 72 ms away.
  `TestBurstThatWasQueuedBeforeTheLinksBecameSlowerLosesNoFrame` then failed.
- **Fix, session 3:** The second attempt, but only for an excess above 150 ms, which no distance between sites explains. That test passes now that [media-1](bug-media-1-slower-links.md) is fixed.
- **Still open:** A steady one-way queue below 150 ms looks like distance, and can make a frame seem up to 75 ms younger. A site that really is further away has less time for repair during its session's first 30 s.

## Session 4

With 400 ms of jitter each way, 12 of 100 handshakes are followed by a late frame, and none of 20 with jitter only on the downlink. `TestHandshakeOnALinkWithHeavyJitterPlaysNoLateFrame` is expected to fail.
Random seed 10009596 played at 449 ms, from a server that had restarted while the listener's link was degraded in that way.

## Session 5

**Failed attempt.** A new session whose least round trip and whose spread both exceed 150 ms assumed the worse direction. 7 of the 100 handshakes still played a frame at 407 to 439 ms.
It would also make frames older on slow links, which is handshake-2, so it was not kept.
