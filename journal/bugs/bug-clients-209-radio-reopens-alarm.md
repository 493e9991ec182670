# A radio raised an alarm that nobody pressed

- **Found by** an independent tester (a model). With the emergency key still down, an outage reopened a withdrawn alarm, or added one to an acknowledged alarm.
- **Cause.** Each further burst of the transmission was requested like a new press.
- **Fix.** A further burst names the alarm of the key's press.
- **Test.** `TestEmergencyKeyThatStaysDownRaisesNoFurtherAlarm`.
