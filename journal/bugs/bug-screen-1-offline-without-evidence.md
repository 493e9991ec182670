# Members were `offline` while a server that could know them did not answer

- **Found by** two independent testers (models), on real processes (screen-1, dispatch-5).
- **Cause.** The query skipped servers that were down, and did not mark the answer.
- **Fix.** Such a member is `unknown`, and the answer is partial, until the server is declared failed and its replicas are replaced. A lapsed subscription beside a live registration (inv-presence) is `unknown` too.
- **Test.** `TestMemberIsNotOfflineWhileAServerThatCouldKnowItIsDown`.
- **Limit.** `is_connected` of the handset list has no unknown state. A server that has just restarted answers before its handsets have returned.
