# Calls before handshakes

Problem: when a site and a third of the handsets returned to servers that share their cores, listeners that had stayed connected lost
seconds of audio, holds ended, and presses got `no_quorum` (surge-3, [mass-return](mass-return.md)).

## What a return costs

Nine servers on two cores, 1,750 handsets, sampled with `perf`. Calls took 0.8 cores. The return added about 7 core-seconds, in no single place:

| Noise | Pages' hellos, TLS, DTLS | Subscriptions | Raft | Collections, page faults | The servers' starts |
|---|---|---|---|---|---|
| 2.2 s | 1.9 s | 1.3 s | 0.8 s | 1.3 s | 0.4 s |

The least time is that work over the spare cores, 6 s there, and it arrives within 1 s. The kernel gave each of about 18 runnable threads its share.
A main loop needed more, so its iterations took 100 to 200 ms, at each hop of a frame. A priority inside one loop cannot cure that: most of the competition is in other processes.

## Options

| Option | Result |
|---|---|
| Cryptography on threads of low priority | Not built. A starved thread holds a Go processor or a lock, and delays each stop of the collector. Nice values have no effect between cgroups. And it covers half of the work |
| A queue of deferred `Subscribe` messages | Not built. A late reply makes the handset repeat and change its parent. Pacing their causes needs no such rules |
| **Pace each source of the work by the loop's mean lateness** | Chosen. All servers on the same cores see the same signal, so an order of thresholds is an order of precedence between processes |

The signal is the age of the oldest due timer, averaged over time, less the part that also occurs beside idle cores. Without that correction a host with
25% steal time would connect pages at the least rate, with half of its cores idle.

## Measurements

`target_small.json` cut to 26 s: the site and the handsets fail at 4 s and return at 16 s, and the surge begins at 19 s. `benchmarks/shared_cores.sh` gave
the nine servers three cores. Four runs shared 32 vCPUs. Seeds 1, 2 and 3; a star marks the round in which the vCPUs waited 5.7 s, against at most 0.8 s.
Loss is that of the listeners that stayed, in the bursts that ended after the return.

| | Violations of audio loss | Frames lost, % | `no_quorum` | Holds ended | Reconnection p99, s |
|---|---|---|---|---|---|
| 7d72c679 | 919*, 732, 738 | 24*, 17, 19 | 26*, 6, 2 | 4*, 0, 1 | 6.1*, 3.5, 2.9 |
| This round's other changes | 757*, 404, 959 | 22*, 11, 24 | 57*, 34, 16 | 6*, 5, 0 | 7.0*, 5.7, 4.0 |
| Handshakes, promotions and leadership paced, slowest at 6 and 4 ms | 831*, 55, 181 | 12*, 2.8, 5.1 | 5*, 0, 1 | 0 | 8.0*, 4.1, 6.1 |
| Also: a page's second dial and its standby yield | 702*, 66, 138 | 10*, 2.0, 3.3 | 4*, 1, 0 | 0 | 6.9*, 3.8, 4.6 |
| That row, slowest at 3.5 and 2.4 ms | 0, 34, 4 | 0.6, 1.0, 0.3 | 0 | 0 | 2.1, 4.4, 3.1 |
| That row, with notices paced instead | 21, 16, 3 | 1.7, 0.8, 1.2 | 0 | 0 | 2.8, 3.3, 2.4 |

The last two changes were both kept, but not measured together. On four cores (seed 3) the release had 330 violations, and the others 0 to 2, also without pacing.
Pacing there raised the reconnection's p99 from 0.8 s to between 1.1 and 2.1 s.

## Inside the loop

At full size (72 servers, with only the first pacing and its faulty meter) the main loops were busy for 94% of the return, beside idle cores. Their profiles had
46% in posted calls, mostly in the timers that each such call runs first, and 19% in updates of streams. Rounds of 100 updates, 4 ms apart, can fill a loop, and
no socket was read until all queued calls had run. No timer is late then, so the pacing did not see it.

| Change | Share of the main loop's time that it concerns |
|---|---|
| Posted calls get 4 ms of an iteration, or as long as its datagrams took | 46% |
| During contention, 2,500 updates of silent streams per second instead of 25,000; a burst expedites its own | 13% |
| During contention, ring changes other than departures combine for up to 250 ms instead of 20 | 2.6%, and the updates that follow |
| An offer of relays computes only each listener's primary parent | 5% |

**Their gain is not measured.** Six local runs with 1,800 handsets per server had 25 to 55% steal time, were all invalid, and ranked the variants differently in two seeds.
A lead: those loops had the processor for only 55% of the profiles' time. They may wait for a Go processor, behind the goroutines that they wake; three more were among those variants.

## Pages that were admitted before the contention

A profile per half second showed 300 handshakes of pages' handsets per second while the loops were late, where the gates allow 36. The idle gates had passed
all pages within 100 ms, and their work followed a round trip later, without a pace. Three cores, a return without the surge, seeds 1 and 2, steal time 1% of a core;
other jobs ran on the sibling threads:

| | Listeners that stayed: pairs that lost over 1 s | Their frames lost, % | All violations | Reconnection p99, s |
|---|---|---|---|---|
| Before | 12, 20 | 4.3, 5.2 | 50, 86 | 4.7, 5.9 |
| **Those handshakes are paced like the others** | 0, 0 | 3.7, 1.8 | 13, 106 | 4.5, 4.7 |
| Instead, the gates start at a 32nd of their rate and double it every 200 ms | 0, 23 | 0.6, 5.9 | 16, 71 | 4.1, 5.6 |
| Both (seed 2; a full disk ended the other run) | 0 | 1.3 | 53 | 4.6 |

The slow start was not kept: its gain is within the noise, and it delays every return on idle cores. The violations that we read are mostly of returning handsets,
which wait for the cores. Collections took up to 0.7 of the three cores, and TLS 0.4 when its wait of 1.5 s ended; neither was changed.

## Wrong guesses

- **The least rates were too high.** With 25 handshakes and 8 pages per second, nine servers still saturated three cores: 327 and 870 pairs lost over 1 s, against 5 and 120 at 40% of those rates.
- **Thresholds of 12 ms** looked safe beside a deadline of 400 ms. But a server that has just started sees a quarter of the others' lateness, and keeps admitting.
- **The first meter read the timer at the top of the heap.** An acceptor rearms an overdue timer for each initiation, which erased the lateness. A simulated test showed it; the real runs had not.
- The simulator, which has no pages, showed no gain from pacing notices. Real servers did.

## Costs

- Under contention, pages wait longer for their standby and their datagram path, by the least rates of docs/overload.md. A second failure in that time costs more.
- The measurements above paced promotions too. That pace was [deleted](bugs/bug-paced-promotions.md) afterwards, and they were not repeated.
- A page that is refused repeats its TLS handshake. Single handsets took up to 12 s to return; the release had up to 11 s.
- The cores stay nearly full during a return, so admission still refuses presses then.

## Open

- Single listeners still lose over 1 s on three cores, where the surge alone nearly fills them. In the simulator that loss is many short gaps while repairs are reduced.
- A page's handset performs a Noise handshake with its own process, about 4% of the return. It was not removed, since the address that marks it is not authenticated.
- K24, K55, surge-2 and surge-4 are unchanged: their tests still fail.
