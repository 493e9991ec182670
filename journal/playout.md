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

## The start delay, again

On separate machines press-to-ear p99 was 407 ms against a target of 400. Holding a frame whose successor is missing
already bounds the pause, so the start delay for three repair rounds had become redundant. Simulated, 8 seeds and
157,000 pairs, on a harder link (2% loss in bursts of 3) so that the tail can be counted:

| Version | Press-to-ear p50 | Missed pairs | Pauses above 200 ms | Pauses above 60 ms |
|---|---|---|---|---|
| Start late enough for three rounds | 304 ms | 79 | 27 | 15,807 |
| **Start at the arrival delay** | 280 ms | 92 | 26 | 23,347 |
| The same, and aim the last round at the deadline from the first frame on | 280 ms | 91 | 29 | 24,435 |

The difference in missed pairs is about one standard deviation of such counts. The real cost is more short pauses in the
first second of a burst.

Two fixes came from gaps above 200 ms on separate machines. A repair that needs two datagrams could arrive in reverse
order, and the player skipped the first; it now waits 15 ms. And a lost last round had no successor until the next regular
batch; a follow-up round now comes after 70 ms.

## Session 2: short lifetimes are opt-in

Open: `ringtalk radio` queues its speech, so it keeps its groups at the wait for the expiry. It could confirm when its queue has drained.

The confirmed end first cut every Go handset's `Frame.Lifetime` to 20 ms at a burst's last frame. A simulated application that feeds its
device one frame per 20 ms and obeys the lifetime, as the manual of dcdc0b6 says, then dropped 27 frames in 10 bursts, even without
a pre-buffer, and none before. The tail arrives at 12 ms per frame, so any queue grows just when the lifetimes shrink. The radio, which ignores the
lifetime, held its last frames for longer than it had confirmed. `Config.PlaysAtOnce` now selects the short lifetimes. The simulator, the benchmark and the SIP
gateway set it, so the measured turnover applies to them and to pages, and not to a Go program with the default.
