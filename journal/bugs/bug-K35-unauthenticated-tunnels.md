# K35: tunnels without credentials took the pages' slots

- **Found by:** the project's own review of reachability.
- **Symptom:** With a limit of 128 WebSockets, as many tunnels that never made a handshake got every page status 503.
- **Cause:** A WebSocket got a slot before its credentials were known, and kept it for as long as it was open.
- **Fix:** A tunnel counts as authenticated once the transport has a session at its address, and a page once a server accepts it. At the limit a new socket
  replaces the oldest unauthenticated one that has had 1 s. Such sockets count neither against standbys nor as load. A tunnel without a session, also after a revocation, ends within about two minutes.
- **Test:** `TestTunnelsWithoutASessionDisplaceNeitherPagesNorHandsets` (server processes), `TestOnlyATunnelWithoutASessionLosesItsSlot`.
- **Cost:** One call to the event loop per tunnel every 20 s. Whoever opens the whole limit of sockets each second can still displace new connections.
- **Failed attempts:** Inferring the session from the packet types was rejected, because a refusal is a data packet too. The first test passed on the old code: Go raises a soft descriptor limit at its start.
