# vclients-3: `group acknowledge` misses an alarm that only a cut-off server has

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Through a server of the majority, the command has status 0 and the alarm stays open. The command line of 7d72c679 can also deny an alarm that it has just acknowledged at the cut-off server.
- **Cause, from reading.** `acknowledgeGroup` and `addGroupAlarms` take a majority's alarms for all. Since fcd8206d the cut-off server marks its answer as partial, so the old command goes on to the next URL and takes its 404 as final.
- **Open,** without an attempt or a test. The rule of `applyAlarmAction` for silent peers probably applies here too.
