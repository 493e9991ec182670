# page-80: while Talk was down, a second Emergency requested no floor

- **Found by** an independent tester (a model), in the page.
- **Symptom.** After a refused emergency in a dead zone, a second one raised its alarm, but opened no microphone although the floor was free.
- **Cause.** A control was added to the latest press if that had at least its priority, even if the press had ended.
- **Fix.** Only an open press takes a further control.
- **Test.** `web/e2e/emergencies.test.ts`, which failed before.
- **Cost.** None.
