# A false "Not going out live" after a short dead zone

- **Found by** an independent tester (a model).
- **Symptom.** The warning and a lasting notice, although every frame was played.
- **Cause.** A pong that had waited for the dead zone raised the smoothed round trip for several further pings.
- **Fix.** The estimate is at most 100 ms above the latest sample, which each press renews.
- **Test.** `connection.test.ts`: "a pong that has waited for a dead zone".
