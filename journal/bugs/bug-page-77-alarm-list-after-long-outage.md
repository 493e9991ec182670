# page-77: a console that was offline for over an hour kept acknowledged alarms open

- **Found by** an independent tester (a model), in the page.
- **Cause.** A new subscription gets only the acknowledgements of the last hour, and a console never removes an open alarm by itself. The alarm sounded until it was acknowledged again.
- **Fix.** A page asks each gateway for the open alarms that its first list omits, with an `alarm_shown` of sequence zero, which earlier releases ignore.
  A Go console sends `KindAlarmCheck` for those that no server has reported for 30 minutes.
- **Tests.** `TestConsoleLearnsOfAnAcknowledgementFromItsLongOutage`, and the first of `web/e2e/alarms.test.ts`. Both failed before.
- **Cost.** A Go console sends each server one query per open alarm every 30 minutes, or every 10 s while none answers.
- **Result.** In Chromium, 3,615 s after the acknowledgement, the old page kept the alarm and the new one removed it. Each ran once.
