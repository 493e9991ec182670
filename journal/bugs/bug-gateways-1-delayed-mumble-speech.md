# gateways-1: delayed Mumble speech went to the channel of its arrival

- **Found by** an independent tester (a model).
- **Symptom.** After a dead zone of 12 s, private speech played in the talk group. design-6, found by reading, did the same after a lost hold.
- **Cause.** A packet was given the present channel, and the channel moved during transmissions.
- **Fix.** No unrequested move happens during a transmission, and one that follows a move is dated before it gets a group (`../gateway-audience.md`).
- **Tests.** `TestPrivateSpeechThatADeadZoneDelaysStaysInItsCall`, `TestHeldSpeechNeverGetsAChannelThatTheClientDidNotShow`, `TestRandomSpeechReachesOnlyTheChannelThatTheAppShowed`.
- **Cost.** At least 150 ms at the start of the first transmission after a move. Speech that cannot be dated is refused with a text.
