# Baseline

The tag `baseline` is commit `0dbf915c0029ac52c896bfa42b820da4ea220b3f`. Later versions are measured against it.

Both commits ran alternately, three times each, on an otherwise idle KVM guest with 32 AMD EPYC vCPUs:
`ringtalk bench --workload workloads/NAME.json`. Each used its own generator and checker. Cells list the runs in order.

| smoke.json | `baseline` | bbed045 |
|---|---|---|
| Violations; missed bursts | none | none |
| Press to grant p99, ms | 2.7, 4.2, 4.9 | 2.6, 2.5, 2.7 |
| Press to ear p99, ms | 56, 57, 58 | 54, 54, 53 |
| Release to grant p99, ms | 493, 493, 493 | 452, 452, 452 |
| Server CPU per listener-frame, µs | 28.9, 27.1, 30.2 | 13.1, 12.7, 13.1 |
| Idle server, % of a core | 3.2, 2.6, 3.1 | 1.3, 1.3, 1.4 |

| storm_small.json | `baseline` | bbed045 |
|---|---|---|
| Violations | 0, 2 (P4), 11 (P3, P4) | 0, 0, 0 |
| Missed bursts, % | 0.047, 0.044, 0.037 | 0.009, 0.012, 0.012 |
| Lost listener-frames | 118, 109, 268 | 227, 208, 289 |
| Press to grant p99, ms | 318, 321, 329 | 198, 175, 174 |
| Press to ear p50, ms | 288, 289, 291 | 312, 313, 312 |
| Press to ear p99, ms | 498, 484, 482 | 381, 369, 364 |
| Release to grant p99, ms | 1,203, 1,177, 1,166 | 659, 654, 657 |
| Frame delay p99, ms | 351, 351, 365 | 311, 312, 312 |
| Share of incident frames through relays | 0.40, 0.40, 0.39 | 0.63, 0.63, 0.63 |
| Server CPU per listener-frame, µs | 15.8, 16.1, 15.5 | 8.2, 8.3, 8.1 |
| Largest server, MB | 54, 53, 53 | 55, 54, 55 |

Two figures are worse: the median press to ear, and the count of lost frames, although fewer bursts are missed.
[playout.md](playout.md), [floor-control.md](floor-control.md) and [wake-up-cost.md](wake-up-cost.md) have the single changes.
