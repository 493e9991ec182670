# Measurements on one machine

`benchmarks/results/single-host.jsonl` has every run in order. They led to two changes.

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
