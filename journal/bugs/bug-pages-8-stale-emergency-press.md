# An emergency press that the page had refused pre-empted a later talker

- **Found by** an independent tester (a model).
- **Symptom.** 3 to 7 s after the press, when a dead zone ended.
- **Cause.** A press had no time, so the gateway executed the backlog of the link.
- **Fix.** A press has a deadline on the gateway's clock, after which the gateway refuses it.
- **Test.** `TestPressAfterItsDeadlineIsRefused`, and `transmitter.test.ts`: "a press tells each gateway".
- **Limit.** It needs both a new page and a new gateway.
