# stores-8, K34: a later change made a void acknowledgement valid

- **Found by** an independent tester (a model) of the stores: revoking a demoted dispatcher validated what it had acknowledged at a cut-off server.
- **Cause.** A handset had one `RevokedAtMs`, and only its present restriction counted. Deletion, promotion, a further device and a later expiry did the same.
- **Fix.** The record and the revocation list keep the restrictions that were replaced (16, for 30 days). An acknowledgement is compared with the one in
  effect at its time. It also carries the entry's version at the accepting server, so a restriction that had ended there cannot void it, whatever the clocks say.
- **Test.** Three more cases of `TestAcknowledgementAfterRevocationIsVoid`.
- **Not changed (K34).** A cut-off server still accepts the acknowledgement until it gets the list: it cannot tell a revoked dispatcher from one whose crew needs an answer.
