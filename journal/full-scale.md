# Running the storm on separate machines

The current figures are in `docs/full-scale.md`. This is what each run taught.

## First series: 144 hosts of 4 vCPUs

Reports: `benchmarks/results/full-scale/earlier`. Runs 1 to 5 missed 1.99, 1.99, 0.64, 0.32 and 0.11% of the bursts, and the power-loss run 0.08%.

| Run | Observation | Action |
|---|---|---|
| 1 | Before the site was cut off, 88% of the misses were on 3 of 60 generator hosts. The isolation raised the packet rate by 66% | Fewer route notices; paced registrar hints |
| 2 | More hosts did not help: several had 40 to 60% steal time. Starved servers kept their talkers | Rules for slow parents (loss-repair.md); choose hosts by the steal time of earlier runs, since a CPU test beforehand predicted nothing |
| 3, 4 | The site's *return* was worse than its loss: 4.4 to 4.7 million packets in one second against 1.4 | No notices when servers only return |
| 5 | 2.8 million at the return. Nine tenths of the misses belong to the isolation | None yet |

Runs differ in hosts as well as in code, so the fall from 1.99% to 0.08% cannot be divided between the two.

## Open after the first series

The first three were fixed later (overload.md, control-plane-scale.md); the last is in floor-control.md.

- **Load during a partition.** The packet rate stays 20% higher for the whole isolation and peaks at both ends. The simulator,
  which has unlimited CPU, shows much smaller peaks. Probably late acknowledgements make talkers send through several replicas,
  which adds to the overload. Not confirmed; counting messages by kind on real servers is the next step.
- **Late frames after a mass reconnection.** A delayed or retransmitted handshake gives a wide clock interval, whose midpoint is then
  wrong by up to 180 ms. P1 uses the interval's safe end and holds; the 400 ms deadline uses the midpoint. A fixed cap on the
  tolerated uncertainty would cost slow links their repair time.
- **Entry servers at 1,000 servers.** Each subscribes to all three replicas. Subscribing only to the nearest replica, or to a
  fan-out server once the group is known to be large, would divide that load. Not built.
- **One grant took 8.0 s** in one `storm_small` run whose controller was down for 8 s. Its history was not kept. It did not recur.

## Second series: 252 hosts of 3 vCPUs

The reports of these four runs were lost; the figures are from notes.

| Commit, workload, seed | Valid | P3, P4 | Missed | Grant, ear p99 | Remark |
|---|---|---|---|---|---|
| 187378c, storm, 3 | No | 26, 29 | 0.315% | 216, 407 | All hosts, one with 52% steal |
| 187378c, storm, 4 | No | 171, 325 | 0.44% | 210, 406 | That host was included again by mistake |
| 187378c, storm, 5 | Yes | 0, 10 | 0.033% | 200, 407 | The gaps led to the follow-up round (playout.md) |
| bed4034, 1,000 servers, 3 | No | 21, 44 | 1.06% | | The isolation command failed on a closed idle connection |

## Third series: 250 hosts of 3 vCPUs

A quarter of the storm on 60 hosts, at 3e6eb3a, had one gap of 240 ms and led to the changes in loss-repair.md. A 25 s run without faults
on all hosts then ranked them by steal (no violation, 0.089% missed). Four attempts ended in their set-up, because files or commands reached
hosts after the start time: that ranking run once, `restart_all` once, and `storm` twice (seed 4 at b74d454, seed 3 at 810addf). They have no
result and cost about 140 core-hours. Send the overlay as one archive, and finish copying before choosing the start time.

| Run | Observation | Action |
|---|---|---|
| 1 | Two single listeners paused for 290 ms, both around the drain. 78 simulated runs with 20 ring changes each gave 3 such gaps. In one, the server's repair budget was used up, so the listener got one copy per round. Another was a burst of 21 losses | A reserve for isolated losses; a follow-up round of 6 copies instead of 2. Not measured alone |
| 2, 3 | Gaps recurred in the same groups, and one server host had 30 to 42% steal in both runs. Such a server is usually fast, so every new talker used it. Its queue also put talkers into congestion mode, which delays their failover | A server reports its own late timers, and talkers rank it as slow. In a simulation with stalls of mean 15, 30 and 60 ms: 44 of 4,950 pairs missed before, none after |
| 5 | Another server host had 42% steal. 2 gaps, against 31 and 84 violations in runs 2 and 3 | None. One run does not prove the gain |
| 4 | Two incident listeners lost over 1 s. Their frames were already late before the isolation, so their fan-out server was probably starved while their standby was cut off | None. Listeners do not leave a stalling fan-out server, which under general overload might only move the load |
| 30 pinned cores | Collapse from the first seconds, with the servers at half of their cores. We suspected the event loop under `GOMAXPROCS=1`. A tenth of the load on loopback, one core per server, had no violation and used 0.96 cores (1.06 unpinned) | None; the tunnel is the remaining suspect. No budget was left for 60 pinned hosts |
| 1,000 servers | 13,806 incident listeners lost the same two frames when the controller was killed | None. Single-frame batches in large incidents would gain 20 ms and double the datagrams |

Two local runs played a frame 400.2 and 406 ms after capture. The 406 ms frame was the first after a 130 ms stall of the generator, chosen when its
estimated age was below 385 ms. The estimate was thus wrong by 21 ms, which jitter and a deferred refresh on two sessions permit. For 385 ms after a
stall the limit is now 370 ms. A frame that a repair delivers at the deadline keeps the 15 ms margin.

Beside c0c632f, `join_surge.1s` was invalid once in three runs for each commit, both times on a contended host (21% and 100% of 199 pairs missed, old and new).

The series cost about 700 core-hours.

## Simulator seeds in the first series

100,080 seeds at `30738cc`: 17 failed. 99,000 other seeds at `166a693`: 9 failed, and one more in a batch that had not finished.

| Seeds at `166a693` | Failure |
|---|---|
| 1281359, 1350772, 1440780, 2281188, 2521282, 2711809 | A listener of an incident missed the first 1.2 to 2.9 s of a burst |
| 2241950 | A degraded handset link cost 1.14 s |
| 2640955 | A lease expired with a majority reachable |
| 1520586, 1832169 | No progress after the faults: a listener played nothing; a server did not become ready |

In 1281359 and 1350772 the servers that a handset knew were drained while it was paused or cut off. In 1440780 a cut-off replica
answered `no_such_group`, and the handset was still in its 5 s backoff when the partition ended. The others were not analysed.
