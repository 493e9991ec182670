# On a page, the answer to a replayed private call went to the whole group

- **Found by** an independent tester (a model) of the clients, on real processes.
- **Cause.** Only live frames reached `hearCall`. On every client, a second replay of one burst also counted as further frames of the first, and so did not move Talk.
- **Fix.** A replay reaches `hearCall` too, and requests the call again, so that its floor accepts the answer. A burst that has not been heard for 10 s counts as a new one.
- **Tests.** web/e2e/private_calls.test.ts, and the vectors and the model of `talkgroup`.
