# gateways-12: a Mumble transmission ignored its user's move

- **Found by** an independent tester (a model).
- **Symptom.** After `call` or a change of channel, speech continued in the earlier group (also field-2, for apps without a terminator). A press just after the time limit was discarded silently.
- **Cause.** Only `alarm` renewed the request, and only 1 s of silence ended a transmission.
- **Fix.** Each move by the user starts a further burst. A discarded transmission ends after 0.4 s, and a shorter pause repeats the refusal.
- **Tests.** `TestTransmissionFollowsOnlyTheMovesOfItsUser`, `TestPressAfterADiscardedTransmissionNeedsNoTerminator`.
- **Cost.** A stall of 0.4 s after a revocation requests the floor again.
