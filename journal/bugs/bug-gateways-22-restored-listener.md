# gateways-22: restored speech kept a SIP call out of its incident

- **Found by** an independent tester (a model).
- **Symptom.** The call stayed in its dialed group.
- **Cause.** The sender of that speech counted as a call.
- **Fix.** A listener without a caller gives way, and the call takes over its speech.
- **Tests.** `TestCallFollowsAnIncidentInWhichItsAccountHasRestoredSpeech`.
- **Cost.** A hold of such speech is split in two bursts.
