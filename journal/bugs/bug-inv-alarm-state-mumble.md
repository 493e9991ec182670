# inv-alarm-state-mumble: Mumble said "not sent" after "stored"

- **Found by** a developer (a model), in the journal.
- **Symptom.** Each transmission during an alarm reset its state.
- **Cause.** Each was a further press.
- **Fix.** `Proxy.RequestForAlarm` adds none.
- **Tests.** `TestSenderLearnsEachStateOfAnAlarm`.
- **Cost.** The alarm's press count no longer counts transmissions.
