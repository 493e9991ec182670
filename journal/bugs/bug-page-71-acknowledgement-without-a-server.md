# page-71: a console closed an alarm whose acknowledgement no server had

- **Found by** an independent tester (a model), in the page.
- **Cause.** It took "no gateway lists the alarm" for "acknowledged long ago", also after the crash of the only server that had it.
- **Fix.** Only a server's report closes an alarm. The page [asks for old acknowledgements](bug-page-77-alarm-list-after-long-outage.md) instead.
- **Test.** `alarm_center.test.ts`, which failed before. `alarms.test.ts` lost a call of the removed method, and keeps its assertions.
- **Cost.** If that server never returns, the alarm stays on the console until a reload. So does one that was acknowledged over an hour ago, while both gateways are of `f440436`.
