# Capacity weights, link retests, and lateness that is taken for loss

Session 1.

## Still open

- **None of this is in the tree, so slow servers still refuse presses, and a congestion still limits a server for 30 s.** The weights, the
  retests, their tests and their docs are the commit "Move streams away from slow servers by published weights", which the next one reverts.
  Revert that revert to continue. The commit turns two tests red:
  - `TestRollingRestartOnBusyLimitedLinksCausesNoLongGap`, with 330 ms in seed 3. One of 16 seeds exceeds 200 ms with the commit, and one
    without it (seed 14, 328 ms). But the median of the longest gaps rises from 92 to 129 ms, which is unexplained.
  - `TestRingOnSharedCoresRecoversFromAConnectionSurge`, with 0.504 against a limit of 0.5. It was not traced; the added gossip is a suspect.
- **Real processes have not confirmed any figure here.** All are simulated, most with one seed.
- **A link whose limit falls without notice misses 0.4 to 8.7% of the pairs** in runs of 16 s; the target is 0.1%. Trains run only
  while the proven rate is below the need, so a burst must reveal the limit. Presses at a leader behind that link get `no_quorum`,
  because leadership ignores the weights. The worst run had one refused incident press. `isShedding` has since been made to read the
  load report, which can precede the member record; that cause is a guess, and the run was not repeated.
- **Weights follow capacity, not load.** A server with over half of the median capacity that other groups have filled still refuses
  an incident. Idea: the controller knows which fan-out servers have room, and its waiting reservation could make the full one shed.
- **Healthy servers inferred false limits of 2,000 to 4,400 datagrams/s** beside three congested ones, in the first 15 s after their
  start. The suspect is `mayOverflow`, which during a warm-up takes datagrams that a slow peer's link lost for its own losses.
  A warm-up also outranks the weight in `listReplicas`, which kept talkers on a slow replica.
- **Lateness is still taken for loss.** The prototype below is not in the tree, and no component owns a link's congestion yet.
- **Relays carry nothing at 40 ms of handset delay.** Nothing was tried. `relayLink.attach` demands time for a repair; an offer from a
  server that lacks room could waive part of it, and admission would have to ask for relays before it refuses.

## Problem

The workload has 30 servers of 50,000 datagrams/s, 1,500 handsets, 225 groups and an incident of 750 for 40 s (seed 2). One fan-out
server of the incident in each site gets 2,500 datagrams/s. A press needed room on every fan-out server, and nothing moved listeners.

| Three slow servers | Incident presses refused, of 25 | Standing presses refused | Pairs missed | P3 violations |
|---|---|---|---|---|
| Processor, from 3 s before the load | 14, then 0 | 5.5%, then 0 | 36%, then 0 | 1, then 0 |
| Processor, from 10 s into the load | 13, then 0 | 3.9%, then 0 | 34%, then 0.06% | 2, then 0 |
| Link, from 3 s before the load | 19, then 0 | 5.0%, then 0.5% | 46%, then 1.6% | 124, then 3 |
| Stalls of 80 ms for 15% of the time, before only | 0 | 0 | 0 | 0 |
| Link for 3 s, on 12 servers (23 presses) | 9, then 0 | 14.9%, then 2.3% | 43%, then 3.0% | 30, then 18 |

"Then" is the first version of weights and retests together; their gains were not measured apart. Only the retest changes the last
row's capacity: it stayed at 2,600 to 7,100 for the remaining 17 s, and now returns to 50,000 within 4 s.

## Design

- **Weights by rejection.** A server accepts a key if their hash is below its weight, and the old choice runs among those that accept.
  With all weights at 1 that is the assignment of dcdc0b6, so a mixed cluster agrees, and equal servers cause no moves. Weights in
  proportion to the raw capacity were rejected without a run: every noisy estimate would move listeners.
- **The published capacity is capped at the nominal rate.** Only a busy server measures more, and would attract ever more listeners.
- **A shedding server keeps testing its link.** At first its limit expired after about 45 s, and the listeners returned: a server without
  subscribers had no peer for its trains. It now uses its gossip neighbors.
- **Retests back off only after a relapse**, which shows a link that allows bursts. No simulated link does, so only a unit test covers it.
- **A retest every 3 s on every restricting link** went with 13 violations in one seed of `TestSlowListenersOfBusyLimitedLinksLoseNoAudio`.
  A server that must keep its listeners therefore keeps the 5 to 10 s.

| Before, then after (other changes landed in between) | Missed | P3 violations |
|---|---|---|
| delay_spikes | 1, 2 pairs | 0, 0 |
| busy_stalls | 13.0, 13.3% | 0, 0 |
| storm_cellular (after: `--parallel-sites`) | 0.19, 0.22% | 0, 0 |
| lte_trace | 11.8, 11.3% | 33, 35 |

Of 1,000 seeds from 7,700,000, six failed before and four after. Seed 7700333 is new among them, and fails without the weights too.

## Lateness: a prototype

Nine servers and 300 handsets at 40 ms all stall for 80 ms, 15% of the time. Without stalls a listener-frame costs 0.84 datagrams, so
the target is 1.26. Means of four seeds, between which the misses vary by about 3 points.

Counters showed that 0.56 of the 0.63 NACKs per frame are for silences at full intensity: the bucket of late audio rarely fills.
My guess, that reordering after a stall fakes proofs of loss, was wrong; holes cause 0.04.

The prototype counts *needless* NACKs, those whose frame then arrives as an original, in a leaky bucket. While it is full, a silence gets
the minimal intensity with rationed probes, and a hole keeps the full one.

| Variant | Datagrams | Missed | P3 violations |
|---|---|---|---|
| Unchanged | 2.33 | 45.0% | 126 |
| No NACK for 20 ms after a late batch, alone | 2.21 | 44.3% | 131 |
| Bucket per group (30 NACKs, 3 per second), reduced intensity, alone | 1.88 | 45.9% | 134 |
| The same with minimal intensity | 1.62 | 46.3% | 142 |
| With the 20 ms, and fewer probes of the parents while the bucket is full | 1.55 | 46.2% | 141 |
| Bucket per link (24 NACKs, 1 per second) | 1.34 | 45.6% | 140 |
| Bucket per link (5 NACKs, 1 per 5 s) | 1.31 | 46.0% | 147 |

So it reaches 1.6 times, not 1.5, and misses slightly more. It was not run on the other link models. Left are the talker's repairs, which
`sendRedundancy` triples (0.04), and Raft (0.04). Untried: earlier frames in each datagram while the bucket is full, which repairs without a NACK.
