# One estimator, one selector, one repair schedule

This replaces the failure heuristics and selection rules of [loss-repair.md](loss-repair.md), and the congestion
batches of [overload.md](overload.md). docs/media.md describes the result. All figures here are simulated unless marked.

## Decisions

- **Evidence against a server is relative.** A request counts only once another server has answered a later one. The
  earlier code blamed servers for the handset's own outages, and then dialled more servers into a stalled link.
- **One estimate per server and node**, shared by groups (`media/path`). Ranking reads only that state.
- **Repair is scheduled by slack** (`media/repair`), for the talker, the start of a burst and NACKs alike. With outages in
  time, a late attempt is worth more than an early copy.
- **The link has a condition.** On the LTE trace nearly every violation came from our own copies: 100 kB queued during
  a stall whose originals were 7 kB.
- **The turnover is shortened at the only replica that forwarded** (`spec/turnover.pml`, 1,395 states, six necessary rules).
- **Asymmetric links**: wall clocks may only make a frame older, so a wrong clock costs audio and never safety.

## Gain of each mechanism

Each was removed alone, on reduced workloads, three seeds. Figures are missed pairs. The switches were not kept. `hard` is the
emulated link with server faults, `cell` has outages and DRX, `iso` isolates a site, `slow` has 80 ms one way.

Baseline: hard 6, cell 21, stalls 1, iso 17, slow 852, lte 1,726 with 166 violations.

| Removed | Result |
|---|---|
| Final phase of the schedule | hard 112, cell 53, iso 54 |
| Link condition | lte 2,724 with 1,700 violations; 158,000 lost frames instead of 74,000 |
| No failover while the own link is stalled | lte 460 violations |
| Retry after such a stall | lte 440 violations |
| Two frames per batch on a link that stalls | lte 1,826 |
| Batch size by slack | iso 82, slow 1,569 |
| Wake-up datagram | cell 65 |
| Redundancy for listeners too far for a NACK | slow 4,481 |
| Repetition of a burst's start | hard 30 |
| Tiers of the repair budget | slow 2,922 |
| A cut-off site as one failure | iso 39; 1.34 packets per frame instead of 0.93 |
| Activation of the standby | iso 27 |
| A server's report that it stalls | stalls 67 |
| NACKs to the other parents | iso 1,358 |
| Holding back the frame before a gap | hard 36 with 14 violations |
| The longer frame lifetime | iso 190, slow 2,873 |
| One attempt per frame in the first 300 ms after the deadline | 34 violations on cellular links instead of 7 |
| Fewer copies for a NACK that crossed its frames | 45 repairs for 15 NACKs instead of 21 for 17 (scenario test) |
| The failed state, overtaking, the cut-off report, hints, retained parents, the search, the margin | No change on these workloads; each has a scenario test that fails without it |
| A steeper backoff | No gain: deleted |

Turnover p50 in its scenario test: 469 ms; 525 without the replica's report; 497 without shortening the last frames' lifetime.
Emergency: 577 ms; 645, 611 and 613 without the report, the shortening and the early notice.

## Trade-offs

| Option | Result | Kept |
|---|---|---|
| Always 2 frames per datagram | cell 10, lte 1,631, for 40% more datagrams | Only with relays, slow or stalling links |
| A constant playout delay of 280 ms | No fewer misses; ear p50 408 ms instead of 279 | No |
| Sending before the grant | Ear p50 215 ms, but cell 60, iso 151, slow 3,038 | No: misses rank above delay |
| A NACK that stays open at the server | No gain | No |
| A batch size per listener | Not built | |

## Failures

- Fresh handsets were classified as queueing before they had seen any loss; the condition now needs 1,000 datagrams.
- A copy's delay on a second path was taken as evidence of a queue.
- A batch size from the smoothed round trip shrank under queues, which made them longer. It uses the least round trip.
- The first turnover design bound a talker to one replica, and lost the ends of bursts when that replica was killed.
- A new replica refused frames for a frame lifetime, which lost a fresh cluster's first burst. It now only withholds its report.
- Treating a queueing link that never stalled as congested raised the traffic to 2.69 times in
  `TestQueuesAtAllServersDoNotDoubleTheTraffic`. Reverted.
- The full schedule under congestion made real, saturated servers worse.

## Collapse of busy servers

Three real servers on one core each collapsed in two of three runs at 260 presses/s on a loaded host. In the run with a trace of the collector, the losses began with a
collection of 389 ms. A profile showed handshakes and subscriptions. `workloads/busy_stalls.json` reproduces it in the simulator.
A delay made talkers repeat every 12 ms to two servers and listeners probe three; unanswered probes then started bootstrap dials.

| Code, three seeds | P3 violations | Lost frames | Admitted bursts missed |
|---|---|---|---|
| Fewer probes in the congested condition | 579 | 61,158 | 12.1% |
| Single attempts, 100 ms apart, in that condition | 669 | 69,006 | 9.1% |
| Both (kept) | 6 | 4,224 | 5.0% |

On the reduced workloads the slower attempts changed iso from 17 to 25 missed pairs, cell from 21 to 16, and nothing else. A bootstrap dial now skips a
server that has a live session. Not kept: one path for a congested talker, which would delay a failover by up to a second; no NACKs without proof of a loss;
a longer memory of congestion. `no_quorum` still occurs at saturation.

## Session 4: three planned gaps of the random scenarios

| Seed | Cause | Fix |
|---|---|---|
| 9101463 | Every replica of a handset's record was draining, so it had no registrar. It had no group either, closed its unused sessions, and its join searched drained bootstrap addresses for 1.5 s | The last live session stays open |
| 9503389 | Three Subscribes to a restarted replica were lost. During a burst they were 700 ms apart, as for a stalled link, and the talker moved there first | The first request to a new replica is repeated promptly, unless batches are late |
| 9411528 | A run of losses on the uplink had put all requests into their backoff, and a hint of the burst did not end it | A hint repeats the unconfirmed requests |

9507149 no longer reproduced. Keeping the latest session even while others are in use changed the execution of seeds 1502785 and 2000000000, which then failed. The first lost audio while three servers were cut from each other
and the fourth drained; it was not traced to its end. The second played a frame at 406 ms. That happens in 2 of 12 overload seeds at b532a367 too: every clock sample of a new session has waited on the downlink (handshake-1).

## Open

- lte_trace keeps about 210 P3 violations per run, and storm_cellular 6 violations in nine runs. docs/performance.md has
  the pooled figures. On LTE most follow the trace's longest uplink stall and are a few frames above the limit. On
  cellular links the cases that were traced are relayed listeners: see [relay-nat.md](relay-nat.md).
- Real servers near their limit lose more than 69fb68a did: see the end of [cores.md](cores.md). After the change above, one valid run on a shared
  host did not collapse but missed 4.3% of the admitted bursts; the two valid runs before it missed 1.3% and 33%. A server allocates about 30 MB/s under that load, so collections remain the trigger.
- `49d19db` makes about 80 listeners of site_isolation seed 13 miss one burst (7 pairs before it). Not traced.
- The code did not shrink: `fanout`, `path` and `repair` have about 1,900 lines, and `fanout` had 1,715.
- `fanout` still holds both subscriptions and frame buffers, and its name describes what `forwarder` does.
