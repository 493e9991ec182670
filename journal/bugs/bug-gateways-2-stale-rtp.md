# gateways-2: a stale RTP stream took over a call

- **Found by** an independent tester (a model).
- **Symptom.** After a crash, another phone behind the same NAT heard and talked in a new call.
- **Cause.** The first packet from the caller's IP address took the latch, and so did any after 0.5 s of silence.
- **Fix.** Streams from before the answer are excluded. Otherwise only stronger evidence replaces a stream.
- **Tests.** `TestOnlyEvidenceOfThisCallLatchesAStream`.
- **Cost.** An answer takes at least 150 ms. A new port with a new SSRC needs a new SDP. Without SRTP, a stale stream that is silent for those 150 ms, and then precedes a caller whose port the NAT has changed, still cannot be told from it.
