# Reaching servers without IPv4 or without UDP

**Problem.** A handset behind a firewall that blocks UDP reported nothing for 45 s and never joined. An IPv6-only handset never
joined either: names resolved to IPv4 first, routes name one IPv4 literal, and servers listened only on IPv4.

**Decision.** One selector below the protocol maps each address that the protocol uses to a working path. Sessions, routes and
stored member records are unchanged, and a session survives a change of path as it survives roaming.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a handset learn a server's IPv6 address or URL? | It asks any server for the URL, only when needed, and resolves its host | A second address in every route and member record: bytes in each refresh, and a format change for mixed versions |
| How is a path tested? | A data packet for a random index, which every release answers with "unknown session" | Copies of real traffic on all paths: the server would roam between them. A new packet type: old servers would stay silent |
| One tunnel, or one per server? | One per server, to that server's own socket | One that forwards to any server: its loss would cut every path at once, and it would be a relay into the servers' network |
| How does a tunnel enter the server? | A loopback UDP socket per tunnel | Injection into the event loop: a branch on the send path, and it would bypass the receive queues |
| Verify the HTTPS certificate? | No. Noise authenticates the server, and the request has no secret | Handsets do not have the HTTPS CA, and the firewalls that block UDP often intercept TLS |
| What prevents 40,000 TLS handshakes after a crash or in an overload? | Any UDP answer from any server, a probe's included, postpones the tunnel | A timeout per server alone |

Only Go handsets with real sockets use the selector. The simulator, the load generator and the browser gateway do not.

**Tested** in network namespaces with three server processes (`test/nat`): AAAA records, NAT64 prefix discovery, and UDP blocked,
unblocked and blocked again, each followed by the loss of a server. NAT64 is represented by giving the servers the translated
addresses; no translator runs. Delay and loss through a tunnel were not measured.

**Not done.** A handset with IPv4 literals in `Servers`, NAT64 and blocked UDP does not find the HTTPS port; names work. Tunnels are
not authenticated before the handshake inside them, so anyone who reaches the HTTP listener can occupy its 1,024 tunnels, as they can
its connections.
