# screen-5: a caller was not told that nobody had answered
- **Found by** an independent tester (a model). It is the rest of [the first fix](bug-screen-5-unanswered-call.md).
- **Cause:** a call that timed out ended like any other.
- **Fix:** if the user started it and talked, and the peer never did, the page keeps a notice until the peer talks, or the user dismisses it or calls again.
- **Tests:** `call_groups.test.ts`, and "a call that a dispatcher does not answer" in `audiences.test.ts`.
- **Limit:** only pages say so, and not after a reload.
