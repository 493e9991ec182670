# K37: an unauthenticated datagram changes the source address of a session

Known from the project's own journal.

- **Symptom.** On a server with several addresses, any datagram with a peer's address and port moved that peer's replies to another source, which its NAT discards.
- **Cause.** The socket recorded the local address before the transport had authenticated the datagram.
- **Fix.** Data packets use a second map, which only an accepted data packet or a completed handshake updates. Handshake replies still follow the latest datagram, since nothing is authenticated yet.
- **Test.** `TestOnlyAnAuthenticatedDatagramChangesTheSourceOfASession`.
- **Cost.** On a host with several addresses, a second map of at most 25 MB and one more lookup per received datagram.
