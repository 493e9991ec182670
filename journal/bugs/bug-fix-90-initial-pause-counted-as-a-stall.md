# A SIP caller's initial pause counted as a stall, so its speech after a revocation was recorded

- **Found by:** An independent tester (a model), in the clients. It is a regression of [the fix for clients-50](bug-clients-50-hold-ends-in-a-stall.md).
- **Symptom:** A caller began 1.5 s after its grant and was pre-empted. The recording had 40 frames instead of 30, and listeners were told that they had missed the burst.
- **Cause:** Only sent frames advanced `backlog.readUntil`, and the uplink sends no silence before the first audio.
- **Fix:** A tick without a frame or queued audio declares an empty backlog, which advances `readUntil` as a frame does.
- **Rejected:** Setting `readUntil` to the current time. The first tick after a stall can precede the socket's reader, which would restore clients-50.
- **Tests:** `TestEachTickBeforeTheFirstAudioDeclaresAnEmptyBacklog` and `TestEmptyBacklogsDistinguishAPauseFromAStall`. Both fail on the old code.
- **Cost:** One call of the handset per 20 ms while a holder sends nothing.
