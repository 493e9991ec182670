# sip-5: queued SIP speech pre-empted a holder after its alarm was withdrawn

- **Found by** a developer (a model), by reading. It is a regression of [fix-110](bug-fix-110-speech-after-a-holders-emergency.md).
- **Symptom.** A holder pressed `9` in an outage, spoke, withdrew and hung up. After the restart of the gateway, that speech ended another talker's hold. The servers were real processes.
- **Cause.** Every repetition of the press was an emergency.
- **Fix.** Once the caller has released and the group's latest alarm is withdrawn, a repetition is an ordinary request. To lose nothing, it is repeated every second after
  `overloaded` or `queue_full`, and speech beyond the maximum burst takes further holds, because servers accept a longer upload only for an emergency.
- **Tests.** `TestQueuedSpeechOfAWithdrawnAlarmPreemptsNoHolder`, and three in `floorproxy/queued_speech_test.go`. All failed before.
- **Cost.** Such speech waits in the floor's queue.
- **Limits.** A request that is already sent keeps its priority, as on any handset. For a start over an hour after the acknowledgement, see
  [sip-6](bug-sip-6-new-alarm-for-saved-speech.md).
