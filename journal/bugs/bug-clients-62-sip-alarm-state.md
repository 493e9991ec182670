# clients-62: two gaps in a SIP caller's alarm state

**Found by** an independent tester (a model), in the clients. Both scripts pass now.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An acknowledgement during call hold was never announced | Its one tone played while nothing was sent | Alarm tones wait for the end of call hold | `TestAcknowledgementDuringCallHoldIsAnnouncedAfterIt` |
| After a restart, key `0` could not withdraw an acknowledged alarm | A handset saved only the alarms that it must report | It also saves the acknowledged ones, and follows them for the rest of their hour without a report or an event | `TestRecentlyAcknowledgedAlarmCanBeWithdrawnAfterARestart` |

**Cost.** One field in the saved alarms. The format's version stays 1, because earlier releases ignore the field, and would discard the open alarms of a later version.
