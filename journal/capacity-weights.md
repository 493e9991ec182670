# Capacity weights, link retests, and lateness that is taken for loss

The newest session is first. That of session 1 starts at "Problem".

## Still open

- **Relays still carry nothing at 40 ms of handset delay** (relay-1). Full batches save more there, and a busy server now asks for those. Admission still
  reserves the cost of small batches, and a server with pages never asks, because that was not measured.
- **A limit that falls costs the bursts in progress** (capacity-1). A congestion of 3 s on 3 of 30 servers cost 0.35% of the pairs and no press (one seed, unchanged
  code). The estimates were right 2 to 2.75 s after it, and the published capacities after 4.5 to 6.5 s. A limit that falls below `minCongestedRate` is noticed only by chance.
- **Leadership ignores the weights.** One of 136 incident presses beside limited links got `no_quorum` in the simulator; the cause was not traced.
- **Moving listeners disturbs a burst on nearly full servers.** While their server is late they also activate their standbys. With two incidents of
  half a server each, one of four seeds had a refusal and one missed 2.8%. Pages do not follow a weight at all, although `canRedistribute` assumes it.
- **K52, K93 and fix-130 are open**, and nothing was tried in session 3.

## Session 3

### Why limited links still lost audio

Logs of every train, first on real processes and then in the simulator with links that are limited from the start, showed that the limit was found too late:

1. A server sent trains only once it had subscribers, and a starved one postponed them by up to 2 minutes. By then the incident had filled the link, and no echo was prompt.
2. Datagrams that the link had dropped counted as carried. One real server took its link of 1,500 packets/s for one of 2,339.
3. A train behind a draining queue gave 3,200. Every later train overflowed the queue and lost its marker, and **a lost train counted for nothing**. That was the server
   which had not found its limit after 30 s. The next attempt could also replace a train whose echo was still due.
4. Without an incident nobody announced a capacity, so there was no median, and a small group's burst was on the slow replica when the incident's joins filled it.

The workload has 30 servers, 420 handsets, an incident of 400, and three links of 1,500 packets/s.

| Simulated, cumulative | Seeds | Pairs missed, % |
|---|---|---|
| Before | 2 to 5 | 0.21, 1.10, 1.22, 0.17 |
| Trains from the start, for 128 further sessions; only lossless samples prove a rate | 2 to 5 | 0, 0.17, 1.39, 0 |
| A lost train halves a rate that is no limit yet | 2 to 7 | 0.04, 0.82, 0.92, 0, 0, 0 |
| A limited server announces, and a few fast ones raise the median | 3, 4, and the new 8 to 11 | All 0, with one violation |

Real processes, on three cores of a loaded machine, then missed 0, 0.012 and 0.014% (seeds 2 to 4) and refused no press for load. Before, one run on eleven cores missed 0.50%, and an
invalid one on three cores 7.6%.

- Counting the 128 sessions in `callRate` too disabled the guard against jitter, and gave false limits in two of four seeds.
- Timing a train between two markers was rejected without a run: on a link whose directions share a queue, the first echo waits behind the train.
- The trains give neighbors idle sessions, which uncovered a bug: a controller never probed a proxy to which it had one, and so never answered through a follower.
- **seeds-7** is fixed. Loss during a warm-up means a full link only if the link has a known limit. Comparing the rate with the proven one instead still failed 1 seed of 12.

### Relays at 40 ms, second attempt

Three servers with room, an incident of 440, 1% loss in runs of three, one seed. The first attempt lost its saving to the children's NACKs, so this one removes their causes.

| Variant | Relay share | Datagrams per listener-frame | Missed |
|---|---|---|---|
| Unchanged: no relays, batches of two frames | 0 | 0.753 | 0 |
| No repair margin | 0.33 | 1.110 | 0.06% |
| Also the jitter allowance for children, and no direct delivery after a NACK | 0.69 | 0.818 | 0.43% |
| Also each batch twice from the relay, interleaved, which halves its children | 0.38 | 0.736 | 0 |
| Also the answer to a relay's NACK sent to its children | 0.37 | 0.709 | 0 |
| No relays, batches of three frames | 0 | 0.587 | 0 |
| **No relays, batches of four frames** | 0 | **0.497** | 0 |

The fifth row reaches the share of 30%, but saves 6%, and costs relays twice the uplink per child. A relay takes 98 ms of the deadline to save the datagrams of a third of the listeners;
two more frames per batch take 40 ms and save half of those of all. Talkers were halving their batches for relays that nobody used. So the relay variants are not in the tree, and
`lacks_relays` ends the small batches. Earlier frames in each bundle were rejected by calculation: only two further batches are in time, and 44% of the runs are longer.

| Servers that lack room, seeds 44 to 49 | Incident presses refused, of 111 | Pairs missed, % | Of admitted bursts, % | Violations |
|---|---|---|---|---|
| 3 of 12,000 datagrams/s: batches of two, three, four | 1, 0, 0 | 3.1, 1.4, 1.0 | 0.10, 0.13, 0.18 | 5, 3, 6 |
| 3 of 9,000 | 32, 21, 7 | 39, 35, 19 | 3.5, 5.2, 4.1 | 56, 99, 67 |
| 9 of 4,500 | 17, 8, 9 | 26, 14, 13 | 2.5, 1.9, 2.3 | 49, 28, 31 |

Four frames halve the missed pairs, and cost the admitted bursts a little. A first rule asked for them from a measured load of 0.4 on, which they then ended themselves.

## Session 2

The two red tests had separate causes. Every server announced its capacity when it first measured one, which took half of a shared core in an idle
ring; now only fan-out servers and slow ones announce. Weights also moved talkers between replicas; now they leave the routes alone, and
[the grant names a replica](replica-choice.md). That test's gaps remain close to its limit: up to 187 ms in 16 seeds, and 202 ms in one execution.

| Three slow servers of 30, simulated | Incident presses refused | Standing presses refused | Pairs missed |
|---|---|---|---|
| Processors (seed 21) | 0 of 25 | 0 | 0 |
| Links, from 3 s before the load (seeds 22, 23) | 0 of 68 | 0.6, 0.8% | 0.78, 0.42% |
| The same, once small groups avoid a replica that sheds | 0 of 68 | 0 | 0.05, 0.07% |

Real processes had 30 servers, 420 handsets, an incident of 400, and three links of 1,500 packets/s, on four cores of a loaded machine. Two further runs, one
of them larger, were invalid because the generator fell behind; they refused nothing.

| Real | Incident presses refused, of 24 | Pairs missed |
|---|---|---|
| Links, before (one run) | 21 | 72% |
| Links, after (five runs) | 0 | 0.06, 1.9, 0.42, 2.3, 1.3% |
| Three servers on one core with eight CPU hogs (one run) | 0 | 0 |
| Control | 0 | 0 |

**A filled server.** Ordinary presses now leave room for a silent incident. If other incidents fill a fan-out server, the controller admits the burst
as long as the others have room, and that server halves its weight. Publishing the spare capacity of every server was rejected without a run,
since each surge would move listeners. Two versions failed:

- The server published what the others left. Its weight fell to 0, and both incidents moved to one successor and filled that. So successors are now added until the weights add up.
- The server restored its weight once it had room. Its listeners returned 4 s later, during a burst.

**Relays.** An offer from a server above half of its capacity waived the 75 ms of `relayRepairMargin`. 30 servers, 40 ms, 1% loss, one seed per row.

| Servers' datagrams/s, seed | Relay share, without and with | Datagrams per listener-frame | Pairs missed |
|---|---|---|---|
| 8,000, 25 | 0, 0.44 | 0.94, 0.94 | 0.21, 0.68% |
| 8,000, 26 | 0, 0.31 | 0.99, 1.06 | 0.18, 6.4% |
| 6,500, 27 | 0, 0.28 | 0.98, 1.06 | 8.4, 19.4% |

The share is reached, but children's NACKs, their probes and direct copies replace every datagram that is saved. The waiver alone gave a share of 0.24 in the
first row; keeping the jitter allowance for children gave 0.36, and no direct delivery after a NACK 0.44. One NACK per proven hole and none for a silence
gave 0.89 datagrams, but missed 2.6% with 235 violations.

| Seed 31; other changes landed in between | Missed, before and after | Violations |
|---|---|---|
| `delay_spikes` | 0.00, 0.01% | 0, 0 |
| `lte_trace` | 12.9, 11.2% | 30, 18 |
| `storm_cellular`, reduced | 0.12, 0.20% | 0, 0 |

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
