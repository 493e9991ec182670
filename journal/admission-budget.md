# A budget of streams, and limits outside the process

This replaces "What is measured" and the derating in [admission.md](admission.md).

Problem: a collection read as load and refused presses at a utilization of 0.56. A packet limit, a CPU quota and busy neighbors
did not read as load at all.

## Packet limit

Three servers of 10,000 packets/s, 3,000 handsets, a surge to 240 presses/s. Simulated, one seed per row unless stated.

| Variant, cumulative | Admitted bursts missed |
|---|---|
| The earlier gauge, at a fifth of that surge | 83%, and `no_quorum` |
| A limit from delay or loss towards most peers | 85%. The link is full 0.5 s into the surge, and bursts last 4 s |
| Packet trains before the load, which found 9,992 packets/s | 70% |
| 85% of the limit as capacity, short trains while busy, overhead counted sooner | 0% |
| The new repair policy, five seeds | 0.16 to 66%: a train under load overestimated the link and removed the limit |
| No train on a busy link with a confirmed limit, and 80% of it as capacity; eight seeds | 0.03 to 0.17%, and no `no_quorum` |

A first echo that left with the train waited behind it, so the train now follows that echo. A train to the echoing peer crossed two
links and read 6,300 on real servers, so it goes to the other peers. Subtracting half of the first echo's lateness overestimated
by 10 to 34% and caused collapses; the result is now a plain lower bound.

Unsolved: a link that has filled stays full while the surge lasts. Talkers fail over, streams double, and `Subscribe` is the
largest part of the traffic. A scenario that lowers the limit by a third in mid-surge granted nothing 10 to 15 s later.

## Collections

Three one-core servers at 230 presses/s on a busy machine, before the new repair policy, one run each. A collection marks for
100 to 720 ms, and talkers then send through a second server too, which looked like 30% more streams.

| Variant | Refused | Admitted bursts missed |
|---|---|---|
| Medians of capacity and overhead | 988 | 1.8% |
| A rise of streams counts only if reserved or sustained; GOMAXPROCS 4 with the other threads at nice 10 | 258 | 0.37% |

The two changes of the last row were not measured apart.

## Quota and neighbors

A quarter of a core, emulated with SIGSTOP and a `cpu.max` file, missed 0.25 and 0.34% at 2 and 5 times its capacity. No real cgroup
was tested. Three servers on one core showed a utilization of 0.26 and missed 33%; with the core's idle time and the new
repair policy they missed 15%, still with `no_quorum` (one run each).

## False link limits at full scale

The first `storm.json` run on 240 machines with the budget refused 6,153 presses as `overloaded`, most of them after the isolated site
returned, and missed 24.4% of bursts. The counters that the partition had skipped looked like loss on every server, and the limit then held
for 30 s. Two changes: loss counts only if the handsets' datagrams show it too, and a limit outlasts its congestion only after six samples
have set it. The same seed on the same machines then refused none and missed 0.076%.
`TestLimitOutlastsTheCongestionAndThenGrows` needs 2 s of congestion instead of 1 s, and a new test covers the shorter one.
