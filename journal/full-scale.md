# Running the storm on separate machines

The figures are in `docs/full-scale.md`. This is what each run taught.

| Run | Observation | Action |
|---|---|---|
| 1 | Before the site was cut off, 88% of the misses were on 3 of 60 generator hosts. The isolation raised the packet rate by 66% | Fewer route notices; paced registrar hints |
| 2 | More hosts did not help: several had 40 to 60% steal time. Starved servers kept their talkers | Rules for slow parents (loss-repair.md); choose hosts by the steal time of earlier runs, since a CPU test beforehand predicted nothing |
| 3, 4 | The site's *return* was worse than its loss: 4.4 to 4.7 million packets in one second against 1.4 | No notices when servers only return |
| 5 | 2.8 million at the return. Nine tenths of the misses belong to the isolation | None yet |

Runs differ in hosts as well as in code, so the fall from 1.99% to 0.08% cannot be divided between the two.

## Open

- **Load during a partition.** The packet rate stays 20% higher for the whole isolation and peaks at both ends. The simulator,
  which has unlimited CPU, shows much smaller peaks. Probably late acknowledgements make talkers send through several replicas,
  which adds to the overload. Not confirmed; counting messages by kind on real servers is the next step.
- **Late frames after a mass reconnection.** A delayed or retransmitted handshake gives a wide clock interval, whose midpoint is then
  wrong by up to 180 ms. P1 uses the interval's safe end and holds; the 400 ms deadline uses the midpoint. A fixed cap on the
  tolerated uncertainty would cost slow links their repair time.
- **Entry servers at 1,000 servers.** Each subscribes to all three replicas. Subscribing only to the nearest replica, or to a
  fan-out server once the group is known to be large, would divide that load. Not built.
- **One grant took 8.0 s** in one `storm_small` run whose controller was down for 8 s. Its history was not kept. It did not recur.

## Simulator seeds

100,080 seeds at `30738cc`: 17 failed. 99,000 other seeds at `166a693`: 9 failed, and one more in a batch that had not finished.

| Seeds at `166a693` | Failure |
|---|---|
| 1281359, 1350772, 1440780, 2281188, 2521282, 2711809 | A listener of an incident missed the first 1.2 to 2.9 s of a burst |
| 2241950 | A degraded handset link cost 1.14 s |
| 2640955 | A lease expired with a majority reachable |
| 1520586, 1832169 | No progress after the faults: a listener played nothing; a server did not become ready |

In 1281359 and 1350772 the servers that a handset knew were drained while it was paused or cut off. In 1440780 a cut-off replica
answered `no_such_group`, and the handset was still in its 5 s backoff when the partition ended. The others were not analysed.
