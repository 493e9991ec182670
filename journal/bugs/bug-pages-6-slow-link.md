# A page never connected at a round trip of 1.8 s

- **Found by** an independent tester (a model).
- **Symptom.** Its alarm was not sent within 95 s.
- **Cause.** Four round trips had a fixed 5 s, in the connection and again in the pool's health check. A ping had 3 s, and the gateway's hello 5 s.
- **Fix.** One attempt at a time has 20 s, while the others keep 5 s for dead zones. The hello starts the timeout again, and the other timeouts grow with the link's delay.
- **Test.** `connection.test.ts`, and the state "slow" of `emergency_states.test.ts`.
- **Failed attempt.** Scaling the timeout by the duration of an HTTPS probe. `reconnection.test.ts` rejected it: a probe in a dead zone leaves a TCP handshake in the browser's pool, behind which later requests wait.
