# clients-304: a SIP phone behind a NAT had no audio after call hold

- **Found by** an independent tester (a model). The phone resumed with a new SSRC, from a new port of its NAT.
- **Cause.** Only a changed address in the SDP freed the latch, and the phone's private address stays the same.
- **Fix.** After each SDP, the first stream that is not known to be stale takes the latch.
- **Test.** `TestNewStreamFromAnotherPortFollowsCallHold`.
- **Cost.** A stale stream that was silent before the answer gets a further chance at each re-INVITE.
