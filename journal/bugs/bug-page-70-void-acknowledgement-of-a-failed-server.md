# page-70: a void acknowledgement stayed in effect if its cut-off server failed

- **Found by** an independent tester (a model), in the page.
- **Symptom.** A revoked dispatcher acknowledged through a cut-off server, which then crashed. The other servers had the alarm open, but a console and the sender showed it as acknowledged.
- **Cause.** Only a server that has the revocation marks an acknowledgement as void, and none ever received this one. A Go console had the same bug.
- **Fix.** A page that loses a connection evaluates its acknowledgements again from the remaining gateways' reports. A sender that a server tells that its alarm is open sends its copy in the new
  `KindAlarmCheck`, and the server answers which acknowledgements are void. A Go console does so once, 10 s after an acknowledgement that it gets while a server is unreachable.
- **Tests.** `alarm_center.test.ts` and `TestAcknowledgementIsVoidAlthoughItsCutOffServerHasFailed`, which failed before.
- **Cost.** A page also reopens an alarm whose valid acknowledgement none of its remaining servers has.
