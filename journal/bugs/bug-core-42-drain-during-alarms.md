# core-42: a drain did not end while alarms kept arriving

- **Found by** an independent tester (a model) of the core, at three alarms per second. It is a regression of [operator-13](bug-operator-13-drain-loses-alarm.md).
- **Cause.** Each alarm was uncopied for about 50 ms, and restarted the 750 ms for which a leaving server must hold nothing.
- **Fix.** Alarms must be copied when the drain is reported as ended, but restart no period.
- **Test.** `TestDrainEndsWhileAlarmsKeepArriving`, which failed before.
- **Cost.** None.
