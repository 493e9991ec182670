# Replying from the address that the peer used

**Problem.** A server on all interfaces let the kernel choose each datagram's source by the route. With two addresses, a
handset behind a filtering NAT never saw a reply, while `/readyz` was ok.

| Option | Result |
|---|---|
| Always send from the advertised address | Fails behind one-to-one NAT, where that address is not local, and for a handset that bootstraps at another address |
| One socket per local address | Each needs its own set of receive queues, and addresses that appear later need a watcher |
| Keep the local address in each session | The cheapest lookup, but every machine interface, the simulator and all stateless replies would carry it |
| **A map from peer to local address in the socket, filled from `IP_PKTINFO`** | Chosen |

A host with one IPv4 address keeps the map empty for IPv4 peers. `BenchmarkFindReplySource` with 16,384 peers, one run on a loaded host:
8 ns per datagram with one address (including the benchmark's own address construction), 43 ns with two. The kernel's cost of the
control messages was not measured.

That map is updated before authentication, so sessions use [a second one](bugs/bug-K37-reply-source.md). The portable poller (macOS) does not pin sources.
