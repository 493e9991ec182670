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
