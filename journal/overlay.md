# The overlay: what we take from RELOAD, and what not

## Problem

Up to 1,000 servers must agree, without a master, on where each range belongs and where it is, and
must notice a dead peer in a few hundred milliseconds, for at most 2% of a core when idle.

## RELOAD

| RELOAD (RFC 6940) | Here | Why |
|---|---|---|
| 128-bit Node-IDs bound to certificates of an enrollment CA | Taken | A server cannot choose its identity |
| Resource-IDs, responsible peer, two successors as replicas | Taken, with successors in distinct sites | A site loss leaves a majority |
| Clients that neither route nor store | Taken | Handset churn moves nothing |
| Join, Leave, Update, Ping, Store, Fetch | Taken as operations | Join and Leave are Updates of the server's own record |
| Finger tables, O(log N) hops | Full table, one hop | 1,000 rows are small, and each hop costs up to one site delay |
| Store acknowledges, then replicates; last writer wins after a partition | Raft per range | Either would lose an acknowledged request or grant twice |
| The neighbor table decides ownership | It only proposes placement | Two peers with different tables would both be responsible |
| Leave is handled as a failure | `stopping` and `draining` states | Planned changes must not lose audio |
| Update every 600 s, 3 s retransmission | 1 s heartbeats, 40 ms probes | A failure may cost at most 1 s |
| Wire format, TLS or DTLS links | Not taken | No other implementation has to interoperate, and the transport must run in the simulator |

## Placement

The plan was 8 virtual nodes per server. A server's share then deviates by about 1/sqrt(8) = 35%
(calculated), on top of the 16% that 41 replicas per server give at 300 servers. More virtual nodes in
a sorted table means 64,000 entries at 1,000 servers and 64 each, rebuilt on the event loop at every
membership change. Instead each server has one virtual node per sector at a computed offset, so a lookup
is a pass over the members and the number of virtual nodes costs nothing. An uncached placement took
36 µs at 1,000 servers on a loaded machine.

With 1,024 sectors and 4,096 ranges the busiest server holds 1.07, 1.49 and 2.20 times the mean at 30,
300 and 1,000 servers. What remains is the granularity of the ranges, 12 per server at 1,000.

The price is that almost every replica has different peers: about 75 at 300 servers.

## Idle cost

Those peers made heartbeats the whole idle cost. 300 idle processes used 2.2% of a core each, above
the limit, and a profile showed wake-ups and system calls, not protocol work. All these runs had an
injected site delay of 15 ms and shared the machine with other work, so compare only within a row.

| Change | Before | After |
|---|---|---|
| One exchange per pair serves both sides (pings per peer and second, simulated) | 2.0 | under 1.3 |
| Tick in phase with the wall clock, so that heartbeats arrive together (100 processes, two alternating runs, % of a core) | 1.69, 1.57 | 1.06, 1.10 |

The first version of the shared exchange did nothing: the answering side deferred its heartbeat only
on a new echo, and its own heartbeat had always consumed that echo. Only a test that counted pings showed it.

Heartbeats every 100 ms would detect failures without a trigger, at ten times this cost. A failure matters
only when someone waits, and then a handset is retrying or an append is unanswered. Those start the
probes, and the verdict takes 230 ms.

## Overload

Starting 300 processes at once on an already busy machine took 55 s and logged 1.4 million changes
of peer health: starved servers answered late, were declared down, and the elections added load.
Following the idea of Lifeguard, answers that arrive after their verdict now stretch the probe interval.
With 29 simulated peers that each stall 400 ms per second, wrong verdicts in a minute fell from 68 to 16.

It gained little under a constant delay (55 to 48), which the round-trip estimate already absorbs, and
nothing measurable in the start of 100 processes on 4 cores (14.1 and 10.8 s before, 12.7 and 12.4 s after).

## Gossip

A random partner per round would need a handshake per round, so the neighbors are fixed. They were
first the successors, by Node-ID, of hashed positions. Arcs between Node-IDs are very unequal, so
some servers were chosen far more often: at 1,000 servers the busiest idle one sent 2,226 bytes/s.
Choosing through the virtual nodes gives 1,162.

Load is not gossiped, because values that always change would never let the tables agree. `status` asks.

## Hold-down

If each leader kept its own hold-down timer, a new leader would move a replica back to a server that
the previous one had given up. So failure is a gossiped fact that the subject can refute. When a
partition heals, each side spreads its reports about the other, and applying them at once would start to
move nearly every range. They wait 5 s; after a 5-minute partition of 12 simulated servers, all were refuted within 1 s.

## Moved from docs/overlay.md

**Figures**

Simulated as of commit `d76ac8b`, with 15 ms between sites. The first three rows are for 1,000 servers and 4,096 ranges.

```sh
go test ./internal/cluster/overlay -v -servers 1000
```

| | |
|---|---|
| A join is known everywhere | 160 ms |
| New descriptors of all ranges are known everywhere | 1.4 s; the busiest server sends 1.1 MB |
| Idle gossip and neighbor heartbeats of the busiest server | 1.2 kB/s |
| Suspicion to verdict | 230 ms |
| Silent failure to verdict, by heartbeat alone | under 1.7 s; under 2.6 s for a one-way partition |
| Replicas on the busiest server over the mean, 4,096 ranges | 1.07 (30 servers), 1.49 (300), 2.20 (1,000) |
