# fix-103: TCP delivered a console's abandoned change

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** After an outage of 4 s, an abandoned "Close incident" closed a new incident of that name.
- **Cause:** A call over the WebSocket is an in-process request, which the check of operator-62 omits. The page's close frame arrives after the call.
- **Fix:** The gateway executes a change only after the pong of a WebSocket ping. The stream is ordered, so a close frame arrives before that pong.
- **Test:** `TestChangeThatThePageHasAbandonedIsNotExecuted`, which failed before.
- **Cost:** One round trip for each change of a console.
- **Rejected:** A send time in the call. Released pages send none, whereas every browser answers a ping.
