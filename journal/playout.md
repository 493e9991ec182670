# Playout

Problem: a short delay gives a good press-to-ear time, but a repair then pauses playback, and P4 forbids pauses above
200 ms during planned changes, whatever their cause.

Simulated on the storm network unless noted.

| Version | Longest pause | Press-to-ear p50 |
|---|---|---|
| Start at the arrival delay, grow 2 ms per frame | 261 ms; 5 violations of P4 in storm_small | 274 ms |
| Give up on a frame after 190 ms, aim the last repair round at that limit, grow 3 ms | 202 ms in 66,000 pairs | 276 ms |
| **Also start late enough for three repair rounds, and repeat overdue uplink frames faster** | 186 ms in 100,000 pairs | 307 ms |

The last row costs 31 ms on the storm network and nothing on a fast one. No violation ranks above press-to-ear time.

About one simulated scenario in 50,000 still paused for 210 ms, after frame 0. Starting every burst at 215 ms would cost
another 30 ms. Instead, a frame whose successor is missing waits until that age, which costs nothing when nothing is lost.

On real machines, relay children aimed at 310 to 360 ms, and timers that fired 20 to 30 ms late lost single frames:
97% of the misses in one run. The target is now at most 280 ms.

`ImmediatePlayout` exists for the browser gateway, whose page has its own jitter buffer. Two in series would add up.
