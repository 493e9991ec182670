# gateways-3: Mumble discarded emergency speech before the profile

- **Found by** an independent tester (a model).
- **Symptom.** The speech went to a receive-only channel.
- **Cause.** The account forgot its profile at each logout.
- **Fix.** It saves the profile. Emergency speech that a receive-only group refuses nevertheless moves to a group in which the account may talk, for SIP and the radio too.
- **Tests.** `TestEmergencyIsRaisedFollowedAndWithdrawnInEachState` of Mumble, `TestEmergencySpeechThatAReceiveOnlyGroupRefusesIsSentInAnother`.
- **Cost.** Version 2 of `.selection`. An account that has never had a profile has no channel, so its speech is refused with a text.
