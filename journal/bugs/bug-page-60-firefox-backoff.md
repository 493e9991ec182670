# page-60: Firefox stayed offline after a long outage

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** After an outage of about 3 minutes, an unsent alarm arrived 35 to 40 s after the servers returned.
- **Cause:** The page dialed WebSockets throughout the outage, and Firefox delays a WebSocket longer after each failed one.
- **Fix:** After three unanswered attempts, the page probes a server with `fetch`, and dials when that answers. One attempt in 50 dials nevertheless.
- **Test:** `web/e2e/reconnection.test.ts` counts the dials in Chromium, and failed before. In the tester's script, Firefox's alarm arrived after 3.3 s (one run).
- **Cost:** The first connection after an outage takes one more HTTP request.
