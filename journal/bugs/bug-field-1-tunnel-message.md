# field-1: a Mumble datagram without audio counted as speech

- **Found by** an independent tester (a model).
- **Symptom.** Mumla's login caused a refusal, and the next transmission was lost.
- **Cause.** Any datagram started a transmission.
- **Fix.** Only one with audio does, and speech after a whisper is a new transmission.
- **Tests.** `TestTransmissionFollowsOnlyTheMovesOfItsUser`.
- **Cost.** None.
