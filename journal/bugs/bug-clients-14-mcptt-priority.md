# MCPTT messages stated the requested priority

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** A member limited to priority 1 got no Floor Deny for an emergency request behind a talker, and later a Floor
  Granted with priority 255.
- **Cause:** The proxy ignored the events' priority. `EventQueued` had the requested one, and so had the controller's answer
  to a poll.
- **Fix:** The controller answers a queued request with its stored entry. `EventQueued` has that priority, and the proxy uses
  the events' priority for everything that it tells the caller.
- **Test:** `TestFloorMessagesStateThePermittedPriority`, `TestEachQueuedEventHasThePermittedPriority`. The proxy's test
  fixture now puts a priority in its events, as a handset does.
- **Cost:** A controller of `f440436` states the permitted priority only in its first answer.
