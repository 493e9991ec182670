# The storm on separate machines, at its limits

The question that one machine cannot answer: does `storm.json` keep its promises with 300 servers, now that `storm_small.json` has no violation and failed voters keep their votes?
A quarter of it already saturates 32 cores ([repair-collapse](repair-collapse.md)).

And for `target.json`, whose small version has no violation either: do the output queue and the limit from the interface's drops keep the surge from costing admitted bursts on 24 shared hosts?

## Runs

The method is that of [target-runs](target-runs.md): the servers' hosts as they came, and the generator hosts that stalled least in a probe of 25 or 30 s. Each row is one run with a new seed.
`pages_lossy.json`, `pages.json` and `storm_cellular.json` still had violations on one machine then.

| Workload, code | Server hosts; their steal, cores | Generator hosts kept; the worst lag p99, ms | Violations | Missed; of the admitted | `no_quorum` |
|---|---|---|---|---|---|
| Storm, 392bf5a5 | 120 of 3 vCPUs; 0.08 | 80 of 130; **184 and 76**, and at most 11 on the others | 361 of P3 | 0.14%; 0.13% | 0 |
| Storm, a1a23b4d | 78 of 3; 0.35 | 50 of 72; **258**, and above 50 on eight | 26,089 | 4.7%; 4.4% | 11 |
| Target, a1a23b4d | 24 of 8; 0.5, but 2.9 and 4.8 on two | 28 of 44; 47, **valid** | 5,456 of P3, 4 of P4 | 44%; 8.4% | 4 |

**The first storm was made invalid by the product.** The two late hosts had little steal time, but each ran a console, which [subscribed to most servers](bugs/bug-console-subscribes-to-most-servers.md) during the isolation.
One of them had 1,039 of the 1,122 gaps above 200 ms from then on. The twelve violations without a failure lay between 11 and 21 s, while one server host lost half of its cores and dropped packets; that link is inferred.

**The second was our mistake.** To save budget it had a third fewer hosts and a thin selection, in an hour with four times the steal time. It does not show whether the console's fix suffices.

## Where the time goes

Mean cores of a server host. *Send* is the servers' system time, the tunnel and soft interrupts. A listener-frame's limits are 0.5 datagrams and 2.5 µs; the first storm needed 0.66 and 14, and the target 1.35 and 29.

| Storm at 392bf5a5, of 3 cores | Compute | Send | Disk | Stolen | Idle | Sent per host and second |
|---|---|---|---|---|---|---|
| Steady talk | 0.13 | 0.41 | 0.04 | 0.08 | 2.1 | 8,200 |
| Ten servers are added; ten drain | 0.16 | 0.46 | 0.05 | 0.09 | 2.0 | 9,500 |
| Two crashes | 0.14 | 0.43 | 0.04 | 0.06 | 2.1 | 9,200 |
| A site is cut off | 0.21 | 0.54 | 0.04 | 0.07 | 1.85 | 14,200 |

| Target, of 8 cores | Compute | Send | Disk | Stolen | Idle | Sent per host and second; dropped | Refused as `overloaded` |
|---|---|---|---|---|---|---|---|
| Steady talk | 0.75 | 1.1 | 0.09 | 0.5 | 4.85 | 35,000; 0.1% | 23 of 7,214 |
| A site is lost, first 10 s | 1.1 | 1.15 | 0.09 | 0.3 | 4.7 | 34,000; 0.9% | 157 of 1,329 |
| Without that site | 0.56 | 0.85 | 0.05 | 0.3 | 5.7 | 27,000; none | None |
| The return | 2.4 | 1.9 | 0.16 | 0.5 | 2.4 | 61,000; 1.2% | With the surge: |
| The surge | 1.6 | 1.7 | 0.14 | 0.5 | 3.5 | 65,000; 1.5% | 7,049 of 13,186 |
| Afterwards | 1.05 | 1.3 | 0.09 | 0.5 | 4.4 | 50,000; 0.2% | 222 of 5,251 |

| Event | Limit | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| The storm's handsets connect (80 generator hosts, from their start) | 31 s: the servers' start, the groups and the ramp | 31.5 s | 31.7 s | 32.0 s | No tail |
| The target's handsets connect (28 hosts) | 28 s | 32.4 s | 32.8 s | 37.4 s | Not traced |
| 23,300 handsets return | 1.3 s | 1.7 s | 3.3 s at p95 | 17 s; p99 4.5 s | Not traced |

| Request; p50 and p99 in ms | Limit | Storm | Target |
|---|---|---|---|
| Press to grant | About 110 | 144; 199 | 184; 494 |
| Press to ear | About 210 | 259; 372 | 369; 701 |
| Release to grant | About 180 | 324; 594 | 540; 2,496 |

## What stands in the way

- **The target:** a host learns its tunnel's limit only from drops, so the bursts that reveal it lose audio. Drops in the surge fell from 7% to 1.5%, and no hold ended (before: 31).
  The refusals in steady talk came from single servers with very low capacities, probably those of the two starved hosts. The surge still needs more hosts.
- **The storm:** its hosts are two thirds idle, so it needs only a run on quiet generator hosts. Outside the fault windows it missed 0.027% (63 of 237,228 pairs), against a target of 0.01%.

The runs of this entry cost 244 core-hours. A start is charged for about three minutes of every node, and one fetch takes 64 MiB in equal shares.
