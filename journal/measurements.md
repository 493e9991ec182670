# Measurements on one machine

The sections are in order of time. Those before "The rebuilt media path" are about the first release. Their raw reports
(`benchmarks/results/single-host.jsonl`), the plots with their program, and the tables of `docs/performance.md` are in commit `69fb68a`.

## All handoffs started at once

In `handoff.json`, each addition or drain paused nearly every active group for 100 to 400 ms, also groups that did not move.
The pauses came in the first 0.5 s, and again when the learners were promoted. The rate limit was per leader, and each leader had only
a few ranges to move, so it never applied. About two core-seconds of extra work fell into that half second, on cores that all servers share.

A planned handoff now first waits a random time of up to 3 s, so a drain takes that much longer. `handoff.short`, one run each on 24 cores:

| | Pauses above 60 ms | Longest gap | Slowest grant | Peak share of groups in handoff |
|---|---|---|---|---|
| At once | 1,037 | 128 ms | 139 ms | 18% |
| Spread (60e04a9) | 0 | none | 58 ms | 14% |

The full ten minutes then lost no frame, with a longest gap of 75 ms. That run also had twice the cores and a quieter host than the two invalid ones below.

## One datagram carried a whole failover

After a controller kill, single listeners lost up to 320 ms. The talker's first batch to the next replica holds all frames since the
failure, and they are too old for a NACK. Simulated `failover.json`, seeds from 1, missed pairs by frames lost:

| Variant | Runs | 1 to 3 | 4 to 10 | Over 10 (200 ms) |
|---|---|---|---|---|
| Unchanged | 14 | 65 | 16 | 8 |
| **The replica sends five more copies (3513312)** | 14 | 56 | 14 | 2 |
| Also, the talker repeats six acknowledged frames instead of three | 13 | 44 | 18 | 8 |

The counts are small. On a three-server workload with a kill every 8 s and a restart after 1 s, two seeds missed 30 pairs with the copies
and 14 without. The evidence for the mechanism is `TestDownlinkLossDuringTakeoverCostsNoFrame`, which loses 14 frames without them and none with.
With real processes, the worst listener of `failover.pause` lost 300 ms before the change and 220 ms after it.

## Runs in which the host ran out of CPU

Pinning the benchmark did not keep other jobs off its cores, and the hypervisor took up to 8% of the CPU time. No run violated P1.

| Run | Cores | Generator lag, max | Missed bursts | Violations |
|---|---|---|---|---|
| `soak` | 4 | 109 ms | 0.82% | P3 and P4. Losses at two additions, before handoffs were spread, and at a kill while the host was saturated |
| `handoff`, seed 2 | 12 | 1,411 ms, invalid | 23% | P2 to P5, in three minutes of saturation. It recovered by itself |
| `handoff`, seed 3 | 12 | 398 ms, invalid | 0.46% | P3 to P5; see the first section |
| `storm_small`, seed 2, bbed045 | 20 | 217 ms | 6.8% | P3 and P4, at 8% steal time. The same commit and seed passed three times on an idle machine |
| `failover.pause`, seed 1 | 8 | 182 ms, invalid | 4.7% | None |
| `failover.majority`, seed 2 | 8 | 260 ms, invalid | 12% | One `no_quorum` after 2.003 s |
| `join_surge`, seed 1 | 8 | 701 ms, invalid | 100% | P3 |
| `join_surge.1s`, seeds 1 to 3 | 8, or shared | 141 to 261 ms, invalid | 1.1 to 8.3% | P3 in two. It passes on 24 cores |
| `incident.churn_50.lossless` | 8 | 259 ms, invalid | 9.5% | None |
| `incident.members_20000` | 24 | 387 ms, invalid | 100% | P3 |

The P2 entries were checked. In each of the seven sampled queue-order violations, the overtaken request was never granted: it ended with
`lease_expired` or was cancelled. No acknowledged request was left without an outcome.

The validity limit is too loose to certify a quiet host: `soak` and `storm_small` above count as valid. Under such queueing some frames also
played later than 400 ms instead of being dropped.

## Second soak

At `166a693`, on 10 cores that fuzzing also occupied for the first five minutes: three violations, all in that period, and
0.09% missed bursts. The disk still grew by 0.5 MB from minute 10 to 30, so a longer run must show where it levels off.

## Measurements at `cbf212e`

The guest ran little else, but its host did. Steal time was mostly under 5% for the first 17 minutes, then 15 to 30% while `handoff` ran beside
two other variants, and up to 35% afterwards with a single benchmark. Running three at once on a contended host was a mistake. No run violated P1.

| Run | Steal | Generator lag, max | Missed bursts | Violations |
|---|---|---|---|---|
| `storm_small`, seed 1 | Low | 111 ms | 0.12% | One gap of 275 ms late in a drain. 108 groups lost frames in that second |
| `storm_small`, seed 1 again | 20% | 242 ms | 6.6% | 2,813 gaps and 18 late frames. Over 270 groups lost frames within one second |
| `storm_small`, seed 2 | Guest frozen for 30 s | 3,461 ms, invalid | 12% | 293, of P2 to P5 |
| `storm_small`, seed 2 again | 3% | 129 ms | 1.0% | None. 236 groups lost frames within half a second, 0.4 s after the first kill |
| `storm_small.servers_3` | 2% | 105 ms | 0.07% | One frame at 406 ms |
| `steady.servers_9` | 1% | 72 ms | 0.003% | One frame at 400.2 ms |
| `handoff` | Up to 30% | 169 ms | 0 | 177 gaps of up to 338 ms |
| `join_surge.1s` | 20% | 526 ms, invalid | 8.3% | 20 late frames |
| `join_surge.1s` again, alone | 3% | 216 ms, invalid | 5.5% | 4 late frames |
| `incident.relays` | 20% | 184 ms, invalid | 28% | One late frame. Alone it missed nothing |
| `incident.churn_5` | 20% | 280 ms, invalid | 32% | 1,669 gaps. Alone it missed 0.04%, with no violation |
| `failover`, seed 3 | 20% | 180 ms, invalid | 4.2% | None |

Three findings remain open:

- Losses in that many groups at once are unlikely to come from one server of 30, so a stall of the guest or the generator is the
  likely cause in `storm_small`. The report does not say when the generator lagged, so that is not proven. In seed 2 the generator used 9.0 cores
  in that second instead of 5.8, so the failover's own traffic may have caused the stall.
- `fanout.GetDeadline` has no margin, and is compared with the time at which the loop woke up. A repair that arrives just before 400 ms can therefore
  play just after. That would explain the two single late frames; an error of the clock estimate would too.
- `join_surge.1s` overloaded the generator even alone, where `3513312` passed on 24 cores of another machine. A regression is not excluded.

`measure.sh` now keeps the history of a failed run.

## The rebuilt media path beside 69fb68a

Real processes at `30c6c70`, on an idle virtual machine with 32 AMD EPYC vCPUs (steal under 0.1%). For each seed: `storm_small` with 69fb68a, then with
the new code, each alone; then `storm_cellular` and `storm_stalls` on 16 vCPUs while the LTE trace and `handoff.minute` ran on the other 16;
then `site_isolation` alone. All 18 runs with a report are valid (generator lag at most 24 ms), and none refused a press for load. `30c6c70` precedes
four changes to repair and failover (`49d19db`, `39a90a8`, `f910640`, `8f12fc8`), which therefore have no real run on an idle machine.

Rates are per million, and times in ms. The bounds are those of missed bursts and of lost frames. Idle is packets per minute.

| Workload | Seed | Violations | Missed of expected pairs | Admitted rate | Lost frame rate | Bounds | Ear p99 | Grant p99 | Release; emergency p50 | Relay share | Catch-up p99 | Planned gap | CPU ns | RSS MB | Idle |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `storm_small`, 69fb68a | 11 | 0 | 18 of 80,942 | | 2 | | 353 | 163 | 552; 715 | 0.60 | | 157 | 8,194 | 62 | 81 |
| | 12 | 0 | 11 of 89,362 | | 3 | | 361 | 170 | 551; 717 | 0.61 | | 163 | 7,995 | 60 | 84 |
| | 13 | 0 | 4 of 87,750 | | 2 | | 357 | 170 | 551; 719 | 0.62 | | 159 | 7,383 | 61 | 85 |
| `storm_small` | 11 | 0 | 14 of 81,469 | 37 | 3 | | 349 | 162 | 478; 610 | 0.62 | | 191 | 9,205 | 91 | 94 |
| | 12 | 0 | 14 of 89,585 | 156 | 7 | | 362 | 184 | 477; 620 | 0.63 | | 191 | 9,241 | 89 | 117 |
| | 13 | 0 | 7 of 86,645 | 12 | 2 | | 353 | 160 | 477; 612 | 0.64 | | 191 | 9,131 | 88 | 98 |
| `storm_stalls` | 11 | 0 | 29 of 81,769 | 220 | 9 | | 495 | 308 | 482; 617 | 0.56 | | 0 | 9,231 | 88 | 93 |
| | 12 | 0 | 85 of 89,259 | 952 | 29 | | 396 | 253 | 479; 648 | 0.57 | | 0 | 9,626 | 89 | 104 |
| | 13 | 0 | 24 of 86,683 | 208 | 6 | | 433 | 280 | 478; 612 | 0.58 | | 0 | 9,146 | 89 | 101 |
| `storm_cellular` | 11 | 2 P3, 1 P4 | 171 of 81,406 | 1,966 | 69 | 270; 8 | 422 | 219 | 480; 601 | 0.49 | 1,148 | 480 | 9,083 | 86 | 94 |
| | 12 | 1 P3 | 149 of 87,447 | 1,704 | 48 | 114; 3 | 421 | 213 | 476; 620 | 0.46 | 1,145 | 215 | 9,399 | 88 | 192 |
| | 13 | 3 P3, 1 P4 | 155 of 87,951 | 1,762 | 59 | 91; 4 | 413 | 205 | 476; 620 | 0.49 | 1,263 | 400 | 8,916 | 86 | 95 |
| LTE trace | 11 | 439 P3 | 2,179 of 15,103 | 144,276 | 22,462 | 99,583; 17,170 | 476 | 734 | 469; 581 | | 1,619 | | 12,328 | 78 | 87 |
| | 12 | 326 P3 | 1,937 of 15,526 | 124,758 | 17,682 | 84,568; 13,329 | 550 | 863 | 466; 565 | | 1,743 | | 12,133 | 79 | 91 |
| | 13 | 509 P3 | 2,257 of 16,400 | 137,622 | 23,829 | 101,463; 18,387 | 806 | 650 | 468; 575 | | 1,721 | | 11,656 | 76 | 99 |
| `site_isolation` | 11 | 0 | 7 of 7,509 | 932 | 28 | | 404 | 211 | 635 | | | | 27,892 | 61 | 0 |
| | 12 | 0 | 6 of 7,490 | 801 | 77 | | 653 | 455 | 634 | | | | 27,309 | 62 | 62 |
| | 13 | 0 | 8 of 7,127 | 1,122 | 55 | | 379 | 195 | 652 | | | | 24,800 | 61 | 480 |

Handsets are hardly ever idle in `site_isolation`, so its last column means nothing. Pooled frame rates are means of the runs' rates.

| `storm_small` | 69fb68a | `30c6c70` | Change |
|---|---|---|---|
| Missed bursts | 33 of 258,054 | 35 of 257,699 | None |
| Release to grant p50 | 551 | 477 | 13% less |
| Emergency to grant p50 | 717 | 614 | 14% less; the target is 560 |
| Longest gap in a planned change | 157 to 163 | 191 | Closer to the promise of 200 |
| Server CPU per listener-frame | 7.86 µs | 9.19 µs | **17% more.** Recording alone adds 5 to 6% to a smaller storm |
| Server packets per listener-frame | 0.510 | 0.526 | 3% more |
| Largest RSS | 61 MB | 90 MB | **47% more** |
| Packets per minute of an idle handset | 83 | 103 | **24% more**; the limit was 20% |

The targets for CPU and idle packets are missed, and neither rise is traced. This workload has lossy links; CPU on clean links was not compared on an idle
machine. The idle rise appears only under load and faults: `smoke.json` on the same links with 60 s of silence, simulated with seeds 11 to 13, gives 68.2
packets per minute for both versions. Its servers handle 18% more packets and 8% more bytes.

The largest misses of single bursts:

- `storm_stalls`, seed 12: 69 listeners missed a burst granted 1.1 s after the stalls began; the sampled one lost frames 0 to 4. That is half of the pooled misses.
- `storm_small`, seed 12: 11 listeners missed a burst granted 0.1 s after the controller kill; the sampled one lost frames 0 to 9.
- LTE, seed 11: seven `late_frame` violations; the sampled one played at 402 ms. The simulator has none on these seeds.

### Simulated with the same seeds, at `e1bef24`

| Workload | Seeds 11; 12; 13 |
|---|---|
| LTE trace | 1,801; 1,837; 2,169 missed pairs: 12.35% against a bound of 9.43%, or 1.31 times. Lost frames 1.20 times the bound. 261; 135; 130 P3 |
| `site_isolation` | 3; 3; 86 missed of 22,305 pairs, no violation. In seed 13, 80 listeners missed one burst; the sampled one lost 6 frames, 1.3 s after the cut |
| Its server packets against `site_isolation.no_fault` | Whole run: 18; 22; 18% more. Seconds 5 to 11, as the difference to a run of 5 s: 12; 16; 7% more |
| `handoff.minute` | No lost frame, no gap above 60 ms, no violation |

So both workloads that meet their targets on the ten pooled seeds miss them on these three. Ten seeds do not settle a rate that single bursts dominate.
`site_isolation` with seeds 14 to 17 missed 2, 6, 4 and 3 of 29,464 pairs, so the seven seeds pool to 0.21%. Seed 13 misses 7 pairs up to `ca0be01` and 86 to 88 from
`49d19db` on, always in the same burst. Whether that commit causes the loss or only changes the random choices is not traced.

### Runs without a usable result

- `handoff.minute` ended without a report in all three runs on the idle machine, and its error messages were not kept. The cause is unknown. A candidate is
  a `floor_end` recorded before its grant, which `bccebcc` fixed later.
- On a shared machine with load averages of 50 to 80, at `e1bef24` and seed 11: `handoff.minute` completed but was invalid (generator lag p99 89 ms; 0.19%
  missed, gaps of up to 514 ms). `site_isolation` was invalid with and without its fault (49% and 87% missed). The LTE trace was valid, with 15.2% missed
  against a bound of 9.7% and 484 P3 violations. Real runs of the silent cluster gave 77 packets per minute against 78 for 69fb68a; a second pair was invalid.

`handoff.minute`, seed 11, at `34062d1` on the shared host: valid, no violation, 0 of 203,054 pairs missed. The longest gap was 134 ms during
planned changes and 110 ms outside them.

## Slower repairs under congestion

`storm_small`, real processes, three alternating runs each on a 32-core machine. No run had a violation.

| Commit | Admitted bursts missed | CPU per listener-frame |
|---|---|---|
| `61613e9^` | 1.13% (48 s of vCPU wait), 0.0037%, 0.0024% | 12.1, 9.8, 8.7 µs |
| `61613e9` | 0.026%, 0.0037%, 0.0024% | 10.1, 9.5, 9.2 µs |

Simulated at `8edad10`, seeds 21 and 22: `storm_small` missed 0.0072% and 0, `storm_stalls` 0.0072% and 0.0036%, and `storm_cellular` 0.149% and 0.104%,
the last with one P3 and one P4 violation.

## One repair policy, and admission by streams

Real processes at `969e71e`, on a 32-vCPU machine whose host was contended. Its vCPUs waited 2,163, 830 and 89 s for the host
during the 300 s of seeds 21, 22 and 23. A generator lag above 50 ms invalidates a run. Times are p99 in ms.

| Workload | Seed | Lag | Missed | Violations | Grant | Ear | µs per frame |
|---|---|---|---|---|---|---|---|
| `storm_small` | 21 | 157 | 9.4% | 2 P3 | 540 | 646 | 10.4 |
| | 22 | 89 | 10.7% | 907 P3, 1,922 P4 | 398 | 647 | 13.2 |
| | 23 | 1 | 0.053% | 0 | 181 | 369 | 11.4 |
| `storm_stalls` | 21 | 1,547 | 93% | 817 P2, 6,545 P3, 580 P5, 793 P8 | 2,000 | 2,188 | 83.5 |
| | 22 | 112 | 12.8% | 146 P3 | 446 | 655 | 14.2 |
| | 23 | 3 | 2.0% | 0 | 303 | 463 | 11.9 |
| `storm_cellular` | 21 | 146 | 23% | 4,235 P3, 2,216 P4 | 508 | 694 | 15.5 |
| | 22 | 29 | 3.3% | 384 P3, 637 P4 | 297 | 462 | 13.2 |
| | 23 | 1 | 0.31% | 9 P4 | 290 | 421 | 11.5 |

Five of these were repeated at `41d8223` on a quiet host, and are [below](#the-storms-at-41d8223). Seed 23 of `storm_stalls` then missed 0.036%.
Its 2.0% were admitted bursts, with no press refused for load. Both the host and the code changed, so the cause is not established.

The capacity runs of docs/cost.md alternated with `69fb68a`, which does not record. It used 1.76, 1.59 and 1.60 cores for 359,000
listener-frames/s, at 0.55 to 0.56 datagrams each, and missed 0.135, 0.0075 and 0.0019%. Its own, more lenient checker found no violation.

### Capacity, d26d14d against ef2025d

Alternating runs on another quiet machine, where d26d14d itself did worse than above.

| | d26d14d | ef2025d |
|---|---|---|
| Refused as `overloaded` | 480, 0, 424 | 361, 1,791, 90 |
| Admitted bursts missed, % | 0.16, 0.008, 0.12 | 0.17, 0.16, 0.048 |
| P3 violations | 22, 0, 14 | 23, 17, 1 |
| Server cores | 1.92, 1.63, 1.98 | 1.93, 2.05, 1.86 |
| Generator cores | 5.65, 4.84, 5.98 | 5.95, 6.22, 5.69 |

The ranges overlap, and the servers' CPU time follows the generator's, so the host's speed varies more than the commits differ.
Three runs cannot exclude a small regression.

## Simulated at bd9d872

Seeds 1 to 10: delay_spikes missed 0.0054%; lte_trace 12.5%, 1.29 times its bound, with 979 violations; lte_with_loss 13.2%, 1.35 times, with 2,233.
busy_stalls, seeds 1 to 3, missed 5.3% of its admitted bursts. Seeds 21 to 23 of storm_cellular, at d26d14d, had one P3 and one P4 violation.

## Three one-core servers at ae2d3b0

260 presses/s for 60 s, alone on a 32-core machine, alternating with 69fb68a. No press was refused for load.

| | ae2d3b0 | 69fb68a, by its own checker |
|---|---|---|
| Missed bursts | 0.011, 0.009, 0.015% | 0.003, 0.002, 0.054% |
| Violations of P3 | 1, 0, 1 | None |
| Server cores | 1.56, 1.55, 1.52 | 1.59, 1.54, 1.74 |
| Press to grant p99, ms | 171, 171, 171 | 202, 190, 228 |

The median miss rate is four times the first release's, and the worst run is better than its worst. The cause was not traced.

## Session 1: `storm_small` against dcdc0b6

Real processes on 32 vCPUs, alternating, with new seeds. Each cell is dcdc0b6, then the candidate.

| Candidate | Seed | vCPU wait, s | Valid | Violations | Missed pairs | CPU per listener-frame, µs | Relay share |
|---|---|---|---|---|---|---|---|
| 69abf1b3 | 4101 | 3,013; 1,346 | No; no | 9,463; 16,986 | 99.7; 74.5% | 2,160; 68 | 0; 0.10 |
| | 4102 | 1,476; 306 | No; no | 12,417; 9,817 | 98.1; 16.7% | 322; 15.1 | 0; 0.13 |
| | 4103 | 136; 120 | Yes | 0; 0 | 0.019; 0.096% | 12.7; 12.3 | 0.43; 0.23 |
| 69872636 | 4201 | 28; 1.9 | Yes | 0; 0 | 1.05; 0% | 11.9; 10.6 | 0.38; 0.45 |
| | 4202 | 0.9; 0.6 | Yes | 0; 0 | 0.001; 0.001% | 9.3; 10.1 | 0.48; 0.48 |
| | 4203 | 0.5; 0.7 | Yes | 0; 0 | 0; 0% | 9.7; 9.8 | 0.47; 0.47 |

No run violated P1. The first four had starved generators and unequal waits, so they compare nothing. The CPU times of the last six overlap.

## Session 2: pages and the storm against dcdc0b6

Seeds 4301 to 4303, alternating, on a quiet machine with 32 AMD EPYC vCPUs. Each run had both workloads. No run of `c8ad1f69` had a violation or refused a press for load.

| | `dcdc0b6` | `c8ad1f69` |
|---|---|---|
| vCPU wait, s | 79, 43, 9.7 | 8.2, 2.8, 8.2 |
| pages: missed, % | 22.1, 22.3, 21.2 | 0.33, 0.10, 0.027 |
| pages: violations | 119, 67, 57 | 0, 0, 0 |
| pages: µs per listener-frame | 52.9, 53.5, 51.5 | 31.9, 27.6, 27.9 |
| pages: press to ear p50, ms | 356, 352, 348 | **373, 374, 376** |
| pages: release to grant p50, ms | 592, 585, 588 | 572, 544, 542 |
| storm_small: missed, % | 0.001, 0.003, 0.027 | 0.006, 0.002, 0.021 |
| storm_small: µs per listener-frame | 10.9, 10.4, 10.3 | 9.9, 11.6, 9.6 |
| storm_small: datagrams per listener-frame | 0.609, 0.592, 0.589 | 0.627, 0.628, 0.627 |
| storm_small: press to ear p50, ms | 296, 289, 291 | 261, 266, 261 |
| storm_small: release to grant p50, ms | 477, 477, 474 | 356, 357, 355 |

`test/upgrade/run.sh` from dcdc0b6 passed at `1542f496`, without a lost frame. Of 10,400 new seeds, five failed: two on an order's status (fixed), one on `heard`
(8213427, a join that was never reported), 8200680 on `audio_loss` and 8215525 on `planned_gap`. The last two were not traced.

`TestSlowLinkOfOneServerCausesNoRefusal` failed in the final CI: its seed was the only one of 200 in which the leader keeps its ranges until it calls its own link slow (K14).
That verdict now waits one heartbeat instead of two, which ends the three refusals. This is the evidence of one seed; a longer transfer timeout gave 1 refusal alone, and 4 with it.
The shorter wait for every server raised the elections of `TestRingOnSharedCoresRecoversFromAConnectionSurge` above its limit, to 41, so a server whose own timers are late keeps two.

## Session 3: pages and the storm against dcdc0b6

Seeds 4701 to 4703, alternating, on a machine with 32 AMD EPYC vCPUs and Go 1.26.8. Each run had `storm_small` and then `pages`, and its vCPU wait covers both.
These are all the runs. Times are in ms.

| | `dcdc0b6` | `8664c31c` |
|---|---|---|
| vCPU wait, s | **164, 1,047**, 11.3 | 1.1, **127**, 9.1 |
| storm_small: valid | All | All |
| storm_small: violations | 0, 0, 0 | 0, **6 `planned_gap`**, 0 |
| storm_small: missed, % | 0.0091, 0.0074, 0.0079 | **0.066, 0.063**, 0.0011 |
| storm_small: missed pairs | 7, 6, 7 | 51, 51, 1 |
| storm_small: admitted bursts missed, % | 0.0026, 0, 0 | 0, **0.055**, 0.0011 |
| storm_small: refusals, all `queue_full` | 0, 10, 7 | 0, 10, 7 |
| storm_small: cancelled presses | 1,293, 1,291, 1,277 | 1,261, 1,268, 1,253 |
| storm_small: press to ear p50 | 296, 289, 290 | 267, 276, 255 |
| storm_small: press to ear p99 | 371, 369, 362 | 366, **433**, 357 |
| storm_small: press to grant p99 | 187, 170, 182 | 187, 205, 178 |
| storm_small: release to grant p50 | 476, 475, 475 | 318, 325, 319 |
| storm_small: emergency to grant p50 | 648, 654, 647 | 490, 539, 488 |
| storm_small: µs per listener-frame | 11.3, 10.5, 9.7 | 10.5, 11.0, 10.0 |
| storm_small: datagrams per listener-frame | 0.615, 0.584, 0.598 | 0.618, 0.654, 0.620 |
| storm_small: largest RSS, MB | 114, 116, 112 | **124, 134, 126** |
| storm_small: generator lag p99 | 2, 2, 1 | 1, 5, 1 |
| pages: valid | Yes, **no**, yes | All |
| pages: violations | 741, 4,622, 32 | 0, 0, 0 |
| pages: missed, % | 53.2, 85.1, 5.6 | 0.025, 0.045, 0.13 |
| pages: refused as `overloaded`; as `no_quorum` | 466, 774, 27; 0, 30, 0 | None |
| pages: cancelled presses | 90, 53, 196 | 190, 221, 202 |
| pages: press to ear p50 | 353, 435, 343 | 350, 350, 346 |
| pages: press to ear p99 | 7,847, 3,032, 508 | 450, 427, 419 |
| pages: release to grant p50 | 588, 780, 585 | 514, 509, 505 |
| pages: emergency to grant p50 | 713, none, 850 | 528, 800, 875 |
| pages: µs per listener-frame | 72.9, 156, 41.3 | 21.9, 19.9, 20.5 |
| pages: generator lag p99 | 19, 1,173, 2 | 2, 2, 2 |

The violations of `dcdc0b6` with pages, by rule:

| Seed | `loss_without_failure` | `planned_gap` | `audio_loss` | `late_frame` | `unanswered_press` | `late_answer` |
|---|---|---|---|---|---|---|
| 4701 | 55 | 682 | 3 | 1 | 0 | 0 |
| 4702 | 4,207 | 354 | 3 | 3 | 30 | 25 |
| 4703 | 5 | 27 | 0 | 0 | 0 | 0 |

Only seed 4703 had similar waits on both sides, so it is the one fair comparison of pages. No run violated P1.

**The candidate missed more in two of the three storms, and neither run was traced.** With seed 4701 it missed no admitted burst and refused no press, so its 51 pairs belong to
killed talkers. With seed 4702, the one sampled violation was a gap of 241 ms, with 11 lost frames, in `group-1` while a server was added. The host may explain that run,
but the waits are not split by workload, and the storms of `dcdc0b6` had no violation in runs with longer waits. A regression is not excluded.

## The storms at 41d8223

This table was in docs/performance.md, which keeps a part of it.

Commit `41d8223`, with real sockets, fsync, encryption and recording, on an otherwise idle virtual machine with 32 AMD EPYC
vCPUs and Go 1.26. Each run lasts 60 s and delivers about 284,000 listener-frames/s. Cells list the runs in seed order.
All five are valid, and none had a violation or refused a press for load.

| | Target | `storm_small` | `storm_stalls` | `storm_cellular` |
|---|---|---|---|---|
| Seeds | | 21, 22 | 21, 23 | 21 |
| Missed bursts | | 0.0012, 0.0085% | 0.092, 0.036% | 0.27% |
| Without those of killed talkers | 0.005; 0.02; 0.15% | 0.0012, 0.0012% | 0.0024, 0.0025% | **0.18%** |
| Press to grant p99, ms | 200 for `storm_small` | 162, 162 | 269, 294 | 218 |
| Press to ear p99, ms | 400 for `storm_small` | 352, 356 | 399, 448 | 422 |
| Release to grant p50, ms | 510 | 475, 476 | 475, 478 | 476 |
| Emergency to grant p50, ms | 560 | **612, 611** | **622, 619** | **621** |
| Join to audio p99, ms | 350 | 225, 229 | 240, 223 | 257 |
| Missed pairs not recovered from the [recordings](../docs/recording.md) | 0 | No catch-up | No catch-up | 0 |
| Catch-up p99, ms | 2,000 | | | 1,623 |
| Server CPU per listener-frame, µs | | 10.0, 8.4 | 9.2, 9.1 | 8.5 |
| Server datagrams per listener-frame | | 0.57, 0.56 | 0.57, 0.57 | 0.58 |
| Largest server RSS, MB | | 108, 107 | 113, 113 | 107 |
| Relay share of the incident | | 0.47, 0.49 | 0.43, 0.43 | 0.36 |
| Packets per minute of an idle handset | | 88, 86 | 84, 89 | 85 |

## Moved from docs/performance.md

These figures need a host that gives the servers their cores. Nine runs of a slightly earlier commit on a contended host missed
0.05 to 3.3% of the bursts where they were valid, and up to 93% where they were not, with violations in both cases.
[journal/measurements.md](../journal/measurements.md#one-repair-policy-and-admission-by-streams) lists them.

**Cost of the fixes since `f440436`**

`storm_small` with seeds 93 to 95, alternating between the commits on a virtual machine with 32 AMD EPYC vCPUs.

| | `f440436` | `636e527` |
|---|---|---|
| Wait of the vCPUs for the host, s | 1.2, 1.1, 0.6 | 0.5, 1.5, 2.6 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Admitted bursts missed | 0.019, 0.038, 0.011% | 0.018, 0.024, 0.008% |
| Press to grant p99, ms | 186, 178, 162 | 176, 184, 176 |
| Press to ear p99, ms | 413, 363, 363 | 379, 366, 365 |
| Emergency to grant p50, ms | 615, 600, 621 | 652, 659, 649 |
| Server CPU per listener-frame, µs | 9.9, 9.4, 8.9 | 10.2, 10.4, 10.3 |

A contended host breaks the limits of audio. With seeds 81 to 83, that happened to `f440436` twice, while its vCPUs waited 15 and 151 s in all, and to `eda8ba3` once, with 116 s.

## Moved from docs/cost.md and docs/dispatch.md

The sizing table used 7.4 cores and 0.60 datagrams per listener-frame, from a run of `storm_quarter.json` that `dc78ff5` reported, but linked to the later run at `103ad2d`.
It now uses the latter's report, with 8.74 cores and 0.583 datagrams. The numbers of hosts did not change.

`BenchmarkAllCallOrder` had these ranges in three runs, with three servers and all handsets on three cores of a busy AMD EPYC machine:

| Members | Played the order whole | Release to the correct totals | Until every handset has its profile |
|---|---|---|---|
| 7 | 7 | 0.74 to 0.83 s | 21 to 41 ms |
| 2,000 | 1,865 in one run, 2,000 in two | 1.11 to 1.16 s | 179 to 363 ms |

## Session 4: did storm_small regress?

Not without stalls. Real processes on 32 vCPUs, two runs at a time on 16 each, alternating between the commits. The wait is that of the vCPUs for the host, during both runs.

| Seeds | dcdc0b6: missed pairs; wait | b532a367: missed pairs; wait |
|---|---|---|
| 5101, 5102 | **93 and 95%, invalid**; 381 s | 0, 2; 2 s |
| 5103, 5104 | 24, 24; 1 s | 39, 0; 37 s |
| 5105, 5106 | 9, 14; 3 s | 0, 7; 1 s |

Each run has 82,000 to 92,000 pairs. No valid run had a violation or missed a pair through a refusal. The first pair of dcdc0b6 collapsed on a contended host, which b532a367 did not meet.
Of the 48 and 71 misses, 45 and 55 are the last frames of a burst, mostly of all its listeners. That is the signature of a talker that the relay churn kills, and two such bursts recur with the seed in both
versions and in the simulator. One of them decides a run's rate, which explains last session's 0.066%. Simulated, seeds 5101 to 5104 miss 8, 2, 39 and 1 pairs at dcdc0b6 and 2, 2, 22 and 2 at b532a367.

Two costs are real: 0.64 datagrams per listener-frame against 0.61, and a largest RSS of 120 to 140 MB against 107 to 121. `smoke.json` already differs by 12 MB (64 against 76), so most of that is fixed; 42 MB of such a server are pages of the binary, which grew by 6.5 MB.

**With short stalls it did regress**, which probably explains last session's six gaps: see [lateness-and-loss.md](lateness-and-loss.md#session-4-short-lateness).

## Moved from docs/cost.md

### Surges

Three one-core servers take 2, 5 and 10 times their capacity for 20 s, from half of it. There is one run of 36 s for each cell, at commit `59330b6`, with several runs on the
machine at once. The target is 0.1% of the admitted bursts missed, without a violation. No press got `no_quorum`, and all violations are of P3.

| Limit of each server | Capacity, presses/s | Figure | 2 times | 5 times | 10 times |
|---|---|---|---|---|---|
| One core | 330 | Admitted bursts missed; violations | **0.13%**; 0 | 0.057%; **1** | **0.57%**; **21** |
| | | Listener-frames/s in the surge | 483,000 | 502,000 | 462,000 |
| A cgroup quota of 25 ms per 100 ms | 60 | Admitted bursts missed; violations | 0.067%; **2** | 0.020%; **1** | 0.035%; 0 |
| | | Listener-frames/s in the surge | 108,000 | 111,000 | 100,000 |
| `server_link_packets_per_s` of 15,000 | 22 | Admitted bursts missed; violations | 0; 0 | 0.020%; 0 | 0; 0 |
| | | Listener-frames/s in the surge | 36,000 | 36,000 | 35,000 |

The first limit has the workload of [docs/cost.md](../docs/cost.md#three-one-core-servers) with `.duration_s=36|.talk.requests_per_s=165|.talk.surges=[{at_s:6,duration_s:20,factor:4}]`, or a factor of 10 or 20.
The others have 6,000 handsets in 600 groups.

## Session 4: the audit's figures

Two benchmarks of real processes, each on a fresh virtual machine with 32 AMD EPYC vCPUs, alternating between the commits, the older first, without warm-up. Every run is listed.
Each workload ran as `ringtalk bench --workload ../shared/workloads/WORKLOAD.json --seed SEED --report r.json`.

The vCPU wait is the time that the vCPUs waited for the host during all workloads of one commit and seed. Steal is the increase in `/proc/stat` during one workload, summed over the vCPUs.
Triples are p50/p95/p99 in ms. A 0 in a latency triple means that the release does not report the value, or that the run has no sample; generator lag can also round to 0. n/a is a field that the release does not report.
Causes of misses omit the prefix `lost_`. CPU and datagrams are the servers', per listener-frame.

### dcdc0b6 against 4748f21e

| Commit | Seed | Script exit code | Wall time, s | Host CPU, s | vCPU wait, s |
|---|---|---|---|---|---|
| dcdc0b6 | 5901 | 0 | 376.335 | 3043.5 | 22.97 |
| 4748f21e | 5901 | 0 | 379.749 | 2889.6 | 634.86 |
| dcdc0b6 | 5902 | 0 | 378.256 | 3405.93 | 347.42 |
| 4748f21e | 5902 | 0 | 378.121 | 2644.82 | 117.46 |
| dcdc0b6 | 5903 | 0 | 379.526 | 3200.62 | 6.52 |
| 4748f21e | 5903 | 0 | 374.932 | 2650.12 | 9.05 |

| Workload | Commit | Seed | Steal, s | Generator lag | Violations | Missed/expected pairs | Admitted missed, % | Causes of misses | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| storm_small | dcdc0b6 | 5901 | 1 | 1/0/1 | none | 39/85590 | 0.0000 | end 39 | cancelled 1291, queue_full 4 |
| storm_small | dcdc0b6 | 5902 | 178 | 1/0/5 | none | 0/83189 | 0.0000 | none | cancelled 1246, queue_full 9 |
| storm_small | dcdc0b6 | 5903 | 1 | 1/0/1 | none | 48/81268 | 0.0591 | middle 1, start 47 | cancelled 1295 |
| storm_small | 4748f21e | 5901 | 331 | 1/4/11 | none | 10/84698 | 0.0118 | middle 10 | cancelled 1263, queue_full 4 |
| storm_small | 4748f21e | 5902 | 73 | 1/1/3 | none | 4/84477 | 0.0047 | middle 4 | cancelled 1235, queue_full 9 |
| storm_small | 4748f21e | 5903 | 0 | 1/1/1 | none | 22/81604 | 0.0270 | middle 1, start 21 | cancelled 1275, queue_full 1 |
| pages | dcdc0b6 | 5901 | 1 | 0/0/2 | loss_without_failure 5, planned_gap 36 | 2201/35711 | 1.6898 | end 17, middle 554, start 5, press_overloaded 1625 | cancelled 218, overloaded 60 |
| pages | dcdc0b6 | 5902 | 100 | 0/0/4 | loss_without_failure 8, planned_gap 41 | 4419/35586 | 2.0245 | end 14, middle 626, start 4, press_overloaded 3775 | cancelled 156, overloaded 113 |
| pages | dcdc0b6 | 5903 | 1 | 0/0/2 | loss_without_failure 9, planned_gap 31 | 4669/36168 | 1.8539 | end 21, middle 560, start 14, press_overloaded 4074 | cancelled 138, overloaded 108 |
| pages | 4748f21e | 5901 **invalid** | 227 | 1/41/174 | audio_loss 2, late_frame 1, loss_without_failure 927, planned_gap 6804 | 13720/37752 | 22.3120 | all 38, end 1602, middle 5092, start 170, press_overloaded 6818 | cancelled 186, overloaded 161 |
| pages | 4748f21e | 5902 | 28 | 1/2/9 | none | 2450/34291 | 7.1447 | end 21, middle 2410, start 19 | cancelled 181 |
| pages | 4748f21e | 5903 | 5 | 1/1/2 | none | 67/32898 | 0.2037 | end 1, middle 66 | cancelled 162 |
| conversation | dcdc0b6 | 5901 | 0 | 0/0/1 | none | 0/30655 | 0.0000 | none | cancelled 299 |
| conversation | dcdc0b6 | 5902 | 1 | 0/0/1 | none | 0/29542 | 0.0000 | none | cancelled 286 |
| conversation | dcdc0b6 | 5903 | 0 | 0/0/1 | none | 0/31717 | 0.0000 | none | cancelled 280 |
| conversation | 4748f21e | 5901 | 1 | 0/1/1 | none | 0/31438 | 0.0000 | none | cancelled 265 |
| conversation | 4748f21e | 5902 | 0 | 0/1/1 | none | 0/30660 | 0.0000 | none | cancelled 252 |
| conversation | 4748f21e | 5903 | 0 | 0/1/1 | none | 0/33089 | 0.0000 | none | cancelled 237 |
| target_small | dcdc0b6 | 5901 | 20 | 0/0/1 | planned_gap 2 | 540/32797 | 1.2044 | end 262, middle 264, start 14 | cancelled 149 |
| target_small | dcdc0b6 | 5902 | 67 | 0/0/2 | late_frame 1, loss_without_failure 1, planned_gap 5 | 2547/32571 | 3.8038 | all 18, end 477, middle 1038, start 18, press_overloaded 996 | cancelled 141, overloaded 7 |
| target_small | dcdc0b6 | 5903 | 3 | 0/0/1 | audio_loss 3, planned_gap 3 | 1352/31161 | 1.4455 | end 272, middle 280, start 11, press_overloaded 789 | cancelled 124, overloaded 6 |
| target_small | 4748f21e | 5901 | 73 | 0/1/2 | late_frame 1 | 327/32725 | 0.4283 | end 184, middle 143 | cancelled 150 |
| target_small | 4748f21e | 5902 | 14 | 0/1/1 | none | 266/32888 | 0.2429 | all 18, end 170, middle 76, start 2 | cancelled 137 |
| target_small | 4748f21e | 5903 | 2 | 0/1/1 | none | 176/30966 | 0.2959 | end 85, middle 91 | cancelled 122 |

| Workload | Commit | Seed | Frame delay | Playout delay | Press to grant | Press to ear | Release to grant | Emergency to grant | Join to audio | Reconnect | Pauses over 100 ms per min | CPU, µs | Datagrams | Largest RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| storm_small | dcdc0b6 | 5901 | 282/0/342 | 0/0/0 | 139/0/177 | 293/0/357 | 475/0/614 | 644/0/847 | 99/0/235 | 0/0/0 | n/a | 10.3 | 0.607 | 110 |
| storm_small | dcdc0b6 | 5902 | 286/0/342 | 0/0/0 | 142/0/187 | 296/0/382 | 480/0/635 | 663/0/746 | 95/0/256 | 0/0/0 | n/a | 13.3 | 0.604 | 114 |
| storm_small | dcdc0b6 | 5903 | 282/0/343 | 0/0/0 | 139/0/168 | 289/0/359 | 476/0/600 | 645/0/769 | 92/0/246 | 0/0/0 | n/a | 10.4 | 0.591 | 103 |
| storm_small | 4748f21e | 5901 | 263/329/345 | 229/272/285 | 145/183/211 | 285/358/383 | 338/496/566 | 526/672/722 | 108/154/254 | 0/0/0 | 0.84 | 13.1 | 0.671 | 131 |
| storm_small | 4748f21e | 5902 | 255/328/343 | 227/280/290 | 141/159/186 | 265/326/362 | 321/489/575 | 478/670/682 | 99/139/246 | 0/0/0 | 0.75 | 13.3 | 0.622 | 137 |
| storm_small | 4748f21e | 5903 | 254/328/344 | 227/281/292 | 141/158/180 | 263/318/356 | 323/482/560 | 511/654/668 | 95/137/206 | 0/0/0 | 0.63 | 12.2 | 0.615 | 127 |
| pages | dcdc0b6 | 5901 | 283/0/380 | 0/0/0 | 141/0/309 | 340/0/516 | 583/0/1098 | 711/0/749 | 184/0/263 | 0/0/0 | n/a | 42.6 | 0.515 | 390 |
| pages | dcdc0b6 | 5902 | 283/0/381 | 0/0/0 | 143/0/317 | 342/0/527 | 584/0/1129 | 716/0/815 | 191/0/312 | 0/0/0 | n/a | 48.8 | 0.528 | 397 |
| pages | dcdc0b6 | 5903 | 284/0/372 | 0/0/0 | 144/0/317 | 339/0/596 | 583/0/812 | 700/0/722 | 183/0/273 | 0/0/0 | n/a | 45.1 | 0.517 | 403 |
| pages | 4748f21e | 5901 **invalid** | 284/349/369 | 268/292/337 | 187/257/469 | 352/445/666 | 491/1019/1573 | 576/782/782 | 145/191/242 | 0/0/0 | 8.24 | 36.4 | 1.224 | 353 |
| pages | 4748f21e | 5902 | 257/341/366 | 237/285/304 | 179/218/286 | 327/397/445 | 414/710/1204 | 818/1010/1010 | 138/181/213 | 0/0/0 | 3.88 | 22.7 | 1.080 | 331 |
| pages | 4748f21e | 5903 | 242/297/329 | 227/270/285 | 178/211/228 | 323/380/404 | 399/671/1160 | 551/820/820 | 136/175/188 | 0/0/0 | 0.49 | 21.8 | 1.029 | 323 |
| conversation | dcdc0b6 | 5901 | 274/0/289 | 0/0/0 | 113/0/131 | 254/0/305 | 454/0/562 | 586/0/695 | 0/0/0 | 0/0/0 | n/a | 12.4 | 0.501 | 91 |
| conversation | dcdc0b6 | 5902 | 274/0/286 | 0/0/0 | 113/0/130 | 253/0/284 | 453/0/549 | 597/0/670 | 0/0/0 | 0/0/0 | n/a | 14.5 | 0.496 | 91 |
| conversation | dcdc0b6 | 5903 | 274/0/285 | 0/0/0 | 113/0/129 | 254/0/284 | 453/0/548 | 585/0/689 | 0/0/0 | 0/0/0 | n/a | 13.1 | 0.504 | 91 |
| conversation | 4748f21e | 5901 | 206/252/279 | 194/210/217 | 115/128/133 | 205/228/255 | 264/403/487 | 404/566/566 | 0/0/0 | 0/0/0 | 0.56 | 15.0 | 0.560 | 100 |
| conversation | 4748f21e | 5902 | 205/252/280 | 193/210/217 | 114/127/131 | 203/227/239 | 264/407/479 | 402/563/563 | 0/0/0 | 0/0/0 | 0.52 | 14.2 | 0.558 | 97 |
| conversation | 4748f21e | 5903 | 205/251/280 | 193/210/216 | 114/128/133 | 205/229/260 | 266/415/487 | 405/477/613 | 0/0/0 | 0/0/0 | 0.61 | 15.1 | 0.573 | 99 |
| target_small | dcdc0b6 | 5901 | 282/0/362 | 0/0/0 | 155/0/306 | 346/0/614 | 578/0/1601 | 729/0/812 | 159/0/278 | 0/0/0 | n/a | 40.5 | 0.852 | 306 |
| target_small | dcdc0b6 | 5902 | 281/0/366 | 0/0/0 | 153/0/314 | 342/0/542 | 576/0/1191 | 664/0/787 | 161/0/270 | 0/0/0 | n/a | 44.9 | 0.847 | 282 |
| target_small | dcdc0b6 | 5903 | 282/0/362 | 0/0/0 | 151/0/301 | 342/0/495 | 570/0/801 | 722/0/733 | 164/0/265 | 0/0/0 | n/a | 44.8 | 0.861 | 297 |
| target_small | 4748f21e | 5901 | 261/339/354 | 236/278/297 | 170/225/256 | 330/402/506 | 440/641/992 | 598/606/606 | 125/180/264 | 377/751/869 | 0.95 | 36.0 | 1.202 | 412 |
| target_small | 4748f21e | 5902 | 258/333/347 | 236/276/292 | 166/219/236 | 322/388/418 | 425/647/1083 | 566/584/584 | 128/180/269 | 309/648/771 | 0.66 | 27.1 | 1.170 | 265 |
| target_small | 4748f21e | 5903 | 259/334/347 | 237/277/293 | 165/217/252 | 324/386/422 | 429/633/1027 | 567/713/713 | 131/211/273 | 327/628/759 | 0.76 | 31.1 | 1.212 | 286 |

### 0dbf915 against 4748f21e

| Commit | Seed | Script exit code | Wall time, s | Host CPU, s | vCPU wait, s |
|---|---|---|---|---|---|
| 0dbf915 | 5911 | 0 | 90.867 | 889.13 | 3.13 |
| 4748f21e | 5911 | 0 | 96.356 | 1059.32 | 37.28 |
| 0dbf915 | 5912 | 0 | 97.879 | 866.86 | 0.78 |
| 4748f21e | 5912 | 0 | 102.251 | 777.94 | 0.39 |
| 0dbf915 | 5913 | 0 | 98.185 | 946.51 | 2.7 |
| 4748f21e | 5913 | 0 | 102.733 | 869.34 | 0.76 |

| Workload | Commit | Seed | Steal, s | Generator lag | Violations | Missed/expected pairs | Admitted missed, % | Causes of misses | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| storm_small | 0dbf915 | 5911 | 3 | 1/0/2 | planned_gap 2 | 24/85470 | n/a | end 12, middle 12 | cancelled 1248, queue_full 3 |
| storm_small | 0dbf915 | 5912 | 0 | 1/0/2 | planned_gap 2 | 3/84388 | n/a | middle 3 | cancelled 1283, queue_full 17 |
| storm_small | 0dbf915 | 5913 | 2 | 1/0/2 | none | 29/85844 | n/a | end 22, middle 7 | cancelled 1319, queue_full 7 |
| storm_small | 4748f21e | 5911 | 37 | 1/1/3 | none | 0/87267 | 0.0000 | none | cancelled 1189, queue_full 3 |
| storm_small | 4748f21e | 5912 | 0 | 1/1/1 | none | 3/88451 | 0.0034 | middle 2, start 1 | cancelled 1213, queue_full 17 |
| storm_small | 4748f21e | 5913 | 0 | 1/1/1 | none | 22/85904 | 0.0000 | end 22 | cancelled 1273, queue_full 7 |

| Workload | Commit | Seed | Frame delay | Playout delay | Press to grant | Press to ear | Release to grant | Emergency to grant | Join to audio | Reconnect | Pauses over 100 ms per min | CPU, µs | Datagrams | Largest RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| storm_small | 0dbf915 | 5911 | 292/0/351 | 0/0/0 | 138/0/282 | 286/0/439 | 612/0/1184 | 761/0/1292 | 80/0/421 | 0/0/0 | n/a | 15.5 | 0.577 | 53 |
| storm_small | 0dbf915 | 5912 | 292/0/352 | 0/0/0 | 139/0/300 | 289/0/474 | 609/0/1161 | 738/0/1465 | 80/0/246 | 0/0/0 | n/a | 15.0 | 0.579 | 52 |
| storm_small | 0dbf915 | 5913 | 293/0/346 | 0/0/0 | 139/0/287 | 288/0/399 | 609/0/1139 | 735/0/808 | 80/0/256 | 0/0/0 | n/a | 16.2 | 0.582 | 53 |
| storm_small | 4748f21e | 5911 | 257/328/344 | 229/282/292 | 143/177/191 | 280/339/366 | 332/494/572 | 585/677/680 | 119/176/215 | 0/0/0 | 0.67 | 14.8 | 0.643 | 350 |
| storm_small | 4748f21e | 5912 | 253/327/342 | 226/281/291 | 139/155/175 | 254/312/351 | 317/486/561 | 487/615/620 | 96/140/224 | 0/0/0 | 0.66 | 10.0 | 0.621 | 130 |
| storm_small | 4748f21e | 5913 | 252/326/343 | 226/280/290 | 139/156/183 | 260/320/390 | 322/488/580 | 487/665/744 | 92/136/213 | 0/0/0 | 0.75 | 11.5 | 0.615 | 128 |

One of the 30 workload runs is invalid: `pages` at 4748f21e with seed 5901, during 227 s of steal. Steal differs between the commits for the same seed, so the pairs did not run under equal conditions.
Two valid runs of 4748f21e are outliers whose cause was not investigated: `pages` with seed 5902 missed 7.14% of the admitted pairs during 28 s of steal (dcdc0b6: 1.69 to 2.02%, with up to 100 s),
and `storm_small` with seed 5911 reached an RSS of 350 MB (127 to 137 MB in the five other runs).

## Session 4: did this session make `pages.json` worse?

The audit's runs of pages had little quiet time, so the session's first and measured commits ran alternately, with the seeds 5921 to 5923. All six runs are valid, and none has a violation or a refusal for load.

| | b532a367 | 4748f21e |
|---|---|---|
| vCPU wait, s | 0.6, 16.8, 0.7 | 0.4, 0.5, 0.4 |
| Missed, % | 0.070, 0.055, 0.056 | **0.155, 0.118, 0.106** |
| Most listeners that missed one burst | 4, 12, 8 | 22, 24, 18 |
| Press to ear p50, ms | 348 to 349 | 321 to 322 |
| Release to grant p50, ms | 497 to 505 | 392 to 395 |
| µs per listener-frame | 20.9 to 21.4 | 19.8 to 21.9 |

**The waits are shorter, and the misses doubled.** In each run the difference is one burst at the crash, of which about 20 listeners lost the same two or three frames. That looks like gateway-2,
and the earlier commit has such bursts too, in smaller groups. Chance may explain it, but [two earlier pairs](browser-gateway.md) point the same way. We did not bisect it.

## The cost of the fixes after 7d72c679

`storm_small` ran alternately at both commits, on a machine that ran nothing else. Cells list the seeds 7101, 7102 and 7103.
Both runs of seed 7101 are invalid and have many violations; their other figures are omitted.

| | 7d72c679 | f55b4a4a |
|---|---|---|
| vCPU wait, s | 531, 0.55, 0.45 | 571, 0.49, 1.21 |
| Violations | -, 0, 0 | -, 0, 0 |
| Missed, % | -, 0.0045, 0.0000 | -, 0.0022, 0.0045 |
| Server CPU per listener-frame, ns | -, 10,330, 10,254 | -, 10,706, 10,840 |
| Packets per listener-frame | -, 0.620, 0.610 | -, 0.630, 0.616 |
| Packets per idle handset and minute | -, 92, 94 | -, 103, 104 |

**The fixes cost 4 to 6% more CPU time, and 11% more idle traffic.** In the simulator's budget workload, registrations rose from 3.9 to 6.1 per handset and minute
([the reason](bugs/bug-dispatch-7-stale-registration.md)), datagrams per listener and burst from 122.6 to 125.6, and allocation per burst from 493 to 519 kB. The budgets were raised by that much.

The link models ran in the simulator with six seeds each (7211, 7212, 7221, 7222, 7231, 7232), stubbed cryptography and `--parallel-sites`.
`storm_cellular` did not finish within 130 s at either commit, so it has no figure.

| | 7d72c679 | c5b64a02 |
|---|---|---|
| `delay_spikes`, missed pairs | 1, 1, 0, 1, 1, 2 | 1, 1, 2, 1, 2, 2 |
| `busy_stalls`, missed % | 12.1, 21.1, 12.7, 12.6, 8.5, 5.9 | 14.5, 20.6, 13.9, 14.2, 13.6, 8.6 |
| `lte_trace`, missed % | 12.4, 13.5, 13.7, 12.7, 11.7, 10.8 | 12.3, 14.0, 13.7, 11.6, 11.7, 11.1 |
| `lte_trace`, violations, all of P3 | 3, 5, 3, 3, 10, 4 | 6, 2, 25, 4, 8, 3 |
| vCPU wait of each pair of seeds, s | 0.42, 2.75, 587 | 0.84, 73, 575 |

The first two had no violation. **`busy_stalls` misses about a sixth more**, and is worse with five of six seeds. Neither that nor the 25 violations of seed 7221 were traced;
the seeds 101 to 103 of `lte_trace` had 5, 28 and 6 before, and 6, 25 and 6 after.

## Fewer datagrams

Three workloads ran in turn at each commit, alternately, on 32 EPYC vCPUs that ran nothing else. Cells list the seeds 8101, 8102 and 8103, and all runs are valid.
The vCPUs waited 1.8, 1.3 and 2.7 s at 7d72c679, and 1.0, 1.0 and 12.1 s at b7f12ff9; 11 s of the last fell into its run with pages.

| | 7d72c679 | b7f12ff9 |
|---|---|---|
| `target_density`: datagrams per listener-frame | 1.86, 1.86, 1.93 | **1.03**, 0.99, **1.01** |
| Server CPU per listener-frame, µs | 105, 103, 103 | 42, 42, 47 |
| Missed pairs, of about 2,100; no run had a violation | 2, 0, 0 | 0, 0, 0 |
| Playout p50, ms | 219, 217, 217 | 227, 229, 228 |
| `conversation`: p50 of playout, ms | 195, 194, 195 | 195, 194, 198 |
| Press to ear | 204, 205, 204 | 205, 205, 211 |
| Release to grant | 265, 264, 265 | 265, 265, 268 |
| Emergency to grant | 398, 393, 409 | 400, 395, 400 |
| Server CPU per listener-frame, µs; no miss or violation | 14.6, 14.4, 14.0 | 13.5, 14.0, 13.4 |
| `pages` at 1.05 times its load, one core per server: refusals | 85, 100, 86 | 0, **2**, **1** |
| Gaps above 200 ms in the drain | 0, 1, 0 | 0, **2**, 0 |
| Missed pairs of admitted bursts | 38, 16, 29 | **65, 105, 38** |
| Datagrams; µs per listener-frame | 1.07, 1.10, 1.02; 18.0, 19.1, 18.5 | 0.94, 0.99, 0.91; 16.0, 17.2, 17.9 |

7d72c679 begins to refuse at 0.7 times `pages.json` with one core per server ([larger-batches](larger-batches.md)). `finish_s` was 5 for `conversation` and `pages`.

**With these seeds the datagrams are at their limit of 1.0, and not below it.** **Admitted bursts of pages are missed two to three times as often**, while a tenth more of them are admitted. Batches of four and five frames are the suspect; we did not separate them from placement.

What stands in the way of 0.75, per listener-frame, from one counted run of seed 8101 on six shared cores (1.12 in all, with more repairs than on a quiet host):

| Frames to listeners | Talkers | Frames between servers | Repairs to UDP handsets | Pages' repairs and acknowledgements | Pages' pings, standbys, STUN and RTCP | Heartbeats | Other traffic between servers | UDP handsets' control |
|---|---|---|---|---|---|---|---|---|
| 0.32 | 0.05 | 0.08 | 0.13 | 0.13 | 0.17 | 0.06 | 0.11 | 0.06 |

A lost batch costs a UDP handset about 40 datagrams, because the answer to its first request arrives after the final phase has begun, so nearly every gap gets a train.
A train of that length is what 0.01% of misses needs if only one round trip fits, so we left it. Acknowledging a page's batches every 800 ms instead of 400 would save 0.012 (calculated), and find a blocked path too late for P3.

### The workloads' own seed, and a saturating return

The same method, with vCPU waits of 2.8, 2.3 and **67** s at 7d72c679, and 2.7, 1.1 and 1.3 s at acfa2aca. All runs are valid. `target_small` had the seeds 8201 to 8203 and a `finish_s` of 5,
and `benchmarks/shared_cores.sh` gave its nine servers three cores.

| | 7d72c679 | acfa2aca |
|---|---|---|
| `target_density`, unchanged: datagrams per listener-frame | 1.82, 1.79, 1.80 | 0.95, 0.95, 0.94 |
| Server CPU per listener-frame, µs | 97, 91, 90 | 43, 40, 44 |
| Missed pairs | 0, 2, 0 | 0, 0, 0 |
| `target_small`: holds that ended | 11, 13, 16 | 0, 0, 0 |
| Presses with `no_quorum` | 34, 45, 61 | 0, 0, 0 |
| Violations of the limit on lost audio | 556, 687, 600 | **525, 108, 5** |
| Gaps above 200 ms in the drain | 1, 0, 2 | 1, 0, 0 |
| Presses refused as `overloaded` | 533, 571, 527 | 397, 388, 363 |
| Reconnection p99, s | 6.6, 5.6, 6.2 | 5.2, 3.7, 3.4 |

**Listeners still lose over 1 s on saturated cores.** We did not divide those losses between the return and the surge.

The link models ran in the simulator with the seeds 8301 to 8303. `storm_cellular` had 9 servers and 1,000 handsets. Only `lte_trace` had violations.

| | 7d72c679 | 942e055b |
|---|---|---|
| `delay_spikes`, missed % | 0.006, 0, 0.006 | 0.006, 0.017, 0 |
| `storm_cellular` | 0.17, 0.18, 0.14 | 0.22, 0.19, 0.15 |
| `busy_stalls` | 11.6, 23.9, 4.3 | 5.6, 17.2, 2.9 |
| `lte_trace` | 12.7, 10.7, 9.9 | 13.0, 11.0, 9.8 |
| Its violations, all of P3 | 4, 19, 5 | 4, **70**, 7 |
| The same in 16 further seeds: violations; mean missed % | 188; 11.4 | 175; 11.6 |

The 70 violations of seed 8302 were not traced.

## At the limits, against 7d72c679

Real processes on 32 vCPUs, alternating. Each row is one run of each version with a new seed, so none meets the criterion of three. A vCPU wait covers the two workloads of one call.

| Workload, code | vCPU wait, s: old; new | Missed, %: old; new | Violations: old; new | Other |
|---|---|---|---|---|
| `storm_small`, b949d626 | 104; 9.6 | 2.2; 0.018 | 69; 0 | 14 of the 15 pairs are one burst's end at a pause |
| `uneven_hosts`, b949d626 | The same | 2.2; 0.33 | 0; 0 | `overloaded`: 26; 1 |
| `uneven_hosts`, e4827a77 | 1.0; 0.6 | 7.0; 0.15 | 0; 0 | `overloaded`: 11; 0 |
| `target_density`, e4827a77 | The same | 0.05; 0 | 0; 0 | Datagrams 1.81; 0.99, and µs 94; 40 |
| `storm_cellular`, b949d626 | 254; 18 | 35 (invalid); 0.21 | 20,081; 1 | |
| `pages_lossy`, b949d626 | The same | 1.4; **7.0** | 15; **55** | The generator stalled for 160 ms in the new run |
| `pages_lossy`, e4827a77 | 1.9; 2.7 | 1.07; 0.20 | 15; 1 | Datagrams 1.26; 1.39 |
| `pages`, e4827a77 | The same | 0.044; 0.045 | 0; 0 | |
| `pages` on 16 cores, b949d626 | 630; 0.8 | 57 (invalid); 0.053 | 5,748; 1 | |
| `target_small` beside it | The same | 24 (invalid); 0.54 | 86; 0 | 0.21% without killed talkers |
| `pages` with one core per server, e4827a77 | 4.7; 1.3 | 3.1; 0.032 | 0; 0 | `overloaded`: 33; 0 |
| `restart_all_small`, e4827a77 | The same | 12.8; 13.1 | 5; 0 | `no_quorum`: 325; 317, which the checker all accepts |

The link models, simulated with seeds 7211 and 7212, at 6884378c and e4827a77. `conversation` and `delay_spikes` are unchanged. **Two became worse:**

| Model | Before | After |
|---|---|---|
| `lte_trace`: violations of P3 | 5, 3 | 15, 8. A link's first stall probably gets the [recovery phase](recovery-phase.md) |
| `busy_stalls`: missed, %; `overloaded` | 8.0, 10.2; 3, 0 | 11.8, 11.8; 44, 33. Of the admitted bursts it misses less: 5.4 and 7.1%, against 7.6 and 10.2. Not traced |

Four of 4,000 random scenarios from seed 1012000000 exceed a limit of audio loss at 8706ce41. Two of them (1012000963, 1012002049) pass at 6884378c, and two that failed there now pass.

A simulated burst allocates 534,600 to 535,700 bytes, against 527,600 at 6884378c. That straddled the budget of 535,000, which is now 550,000. The increase was not traced.
