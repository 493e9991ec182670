# fix-112: Chromium stayed offline after a dead zone

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** After 115 s of dropped packets, an unsent alarm took up to 16 s more. The fix of page-60 caused it.
- **Cause:** The page dialed only after an answered probe. Probably an aborted `fetch` leaves its TCP handshake in the browser's pool, and later probes wait for its backoff. That was not traced.
- **Fix:** Only attempts that are refused lead to probes. A WebSocket that lasts 4 s resets the count, and a probe that times out is followed by a dial.
- **Test:** "keeps dialing" in `web/e2e/reconnection.test.ts`, which failed before. In the tester's script, Chromium took 2.4 s and Firefox 4.9 s (one run on a busy machine).
- **Cost:** None known.
- **Failed attempt:** A reset only at the page's own timeout. The peer can close an unanswered socket just before it.
