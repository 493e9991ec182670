# sip-1: a restarted RTP stream discarded the caller's queued speech

- **Found by** a search of the gateway for discarded speech, and shown on real processes: the SSRC changed while the gateway was paused for 1.2 s,
  and 60 of 110 frames were stored. Without the change, all were.
- **Cause.** A new SSRC or a restart of the sequence numbers emptied the packet queue.
- **Fix.** The queued packets are converted to frames first.
- **Test.** `TestRestartedStreamKeepsTheQueuedAudio`.
- **Cost.** None.

An independent tester (a model) found it too, as clients-76, with a key that has its own SSRC. That script passes.
