# sip-6: saved SIP speech raised a new alarm an hour after the acknowledgement

- **Found by** a developer (a model), by reading.
- **Symptom.** A gateway that had speech but no alarm raised one, and sent the speech as an emergency, even if the first alarm had been withdrawn.
- **Cause.** A handset drops an alarm an hour after its acknowledgement. `PressForAlarm` cannot distinguish that from a lost alarm file.
- **Fix.** Released speech is an ordinary request if the handset has no alarm. The speech file says whether all alarms were acknowledged. If they were not, and none is restored, the gateway raises one first.
- **Tests.** `TestRestoredSpeechRaisesAnAlarmOnlyIfItsOwnIsLost`, which failed before, and `TestSpeechFileRecordsTheAcknowledgement`. A missing alarm file stands in for the hour.
- **Changed test.** The fixture of `floorproxy` starts with one open alarm, as a handset with queued speech does.
- **Cost.** Such speech waits in the floor's queue. The speech file has an optional field more.
- **Limits.** A crash within 1 s after the acknowledgement, and a start over an hour later, still raise a new alarm.
