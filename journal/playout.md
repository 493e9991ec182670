# Playout

## Open

- The page has [its own entry](page-playout.md).
- `conversation.json` has 5.1 pauses per minute above 45 ms, against 1.3 with the whole reserve. Nobody has listened to the result.
- A large group's first frame still waits for its successor, which costs about 10 ms.
- A radio with a transmitter keeps its groups at the wait for the expiry, because its speech waits for `lead_time` in its own queue.
- A Go application that does not scale its audio has short gaps while the delay grows. The SIP gateway leaves that to the phone.
- The link's history is kept per group, so each group learns by itself that repairs are frequent.

## The first design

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

## Session 2: the delay that the link needs

Problem: every listener kept a reserve for one whole repair, 110 of 246 ms, although a typical link needs about three repairs per minute.
A repair that does not fit costs a pause, and no frame.

Simulated `conversation.json`, seed 5. *Uncovered* is how much of a repair the reserve omits. Pauses are per minute.

| Version | Playout p50 / p95, ms | Pauses above 45 ms | Above 100 ms |
|---|---|---|---|
| Whole reserve | 246 / 279 | 1.29 | 0.44 |
| 60 ms uncovered | 196 / 222 | 3.14 | 0.79 |
| 75 ms uncovered | 188 / 208 | 3.18 | 1.10 |
| 60 ms, and no frame is held for its successor | 196 / 222 | 2.45 | 0.33 |
| 60 ms, with the talker's ramp of batches; so are all further rows | 187 / 222 | 4.32 | 1.52 |
| The delay grows by 6 ms per frame instead of 3 | 197 / 222 | 3.47 | 1.06 |
| The same with 50 ms uncovered | 204 / 232 | 3.11 | 0.80 |
| 60 ms; the delay grows by 10 ms per frame while a frame is overdue | 197 / 222 | 3.52 | 1.05 |
| 65 ms; a held frame waits only until it is 215 ms old (`02c61b46`) | 193 / 217 | 3.42 | 0.56 |
| **65 ms; the long hold, and the frame before the held one waits 24 ms** | 193 / 218 | 3.44 | 0.66 |

- The ramp adds 3 ms per frame to the arrival delay, which was the whole growth rate, so a burst had no reserve for its first 35 frames.
- Growing faster while a frame is overdue gained nothing: by then only the held frame is left to slow down.
- **The short hold was a mistake, and landed.** It looked better in every figure of this workload. On a fifth of `storm_cellular`, whose
  outages are in time, the pauses that the checker excuses rose from 32 to 443 and 672, and one gap of 211 ms broke P4. With the long hold they are 25.
  With 2% loss in outages of 70 ms, three seeds had 5 violations before, 19 with the short hold, and 6 with the long one.
- A link with a round trip below 63 ms had no hold, and a smaller reserve then skips a missing frame before its deadline. All links
  from 20 ms now hold. I expected that to explain a difference on the LTE trace. It did not: that was the variation between seeds.

Other link models, reduced as in the latency experiments; before → after. The first two rows are of `02c61b46`, and the third precedes the 24 ms.

| Workload | Playout p50, ms | Pauses above 100 ms | Missed pairs | Violations |
|---|---|---|---|---|
| `delay_spikes`, 1 seed | 271 → 251 | 1.38 → 0.44 | 0 → 0 | 0 → 0 |
| `busy_stalls`, 1 seed | 268 → 219 | 0.38 → 1.23 | 47 → 47 | 0 → 0 |
| LTE trace, seeds 34 to 39 | 214 → 164 | 3.6 → 4.1 | 2,393 → 2,406 | 53 → 38 |
| A fifth of `storm_cellular`, 1 seed | 266 → 231 | 1.41 → 1.25 | 33 → 24 | 0 → 0 |

Another seed of the last, run only on `02c61b46`, missed 50 → 98 pairs. One burst at a controller's crash accounts for 24 → 69 of them.

### Time scaling on real speech

The radio and the page remove or repeat one pitch period, with a crossfade, where two periods differ by at most 30% of their energy.
The input is 40 s of recorded men and women from Debian's `codec2-examples` (`speech_orig_16k`, `hts`, `kristoff`), scaled throughout.
The pitch is the median of an autocorrelation estimate, and the band error the greatest change in 12 bands of the long-term spectrum.
These are signal measures, not a listening test.

| Method | Duration | Median pitch | Band error, dB |
|---|---|---|---|
| Resampling, as a control | -15% | +17 to +18% | 2.7 to 6.8 |
| Radio, 3 ms per frame shorter | -15% | 0 to +3.1% | 0.2 to 0.7 |
| Radio, 3 ms longer | +15% | -2.0 to 0% | 0.1 to 0.4 |
| Radio, 8 ms shorter, as in a burst's last 100 ms | -31 to -40% | +1.1 to +12.5% | 0.4 to 1.0 |
| Page, every other frame shorter | -11 to -14% | +0.5 to +3.1% | 0.3 to 0.5 |
| Page, every other frame longer, as before | +16 to +18% | -1.3 to **+10.2%** | 0.3 to 0.4 |
| Page, longer only where the periods match | +11 to +14% | -1.3 to +2.2% | 0.3 to 0.5 |

The page's window is one frame, so it cannot find the period of a voice below 100 Hz, and its stretching had raised one of 87 Hz.
The medians also move because a low voice loses more of its duration per removed period.

## Session 2: short lifetimes are opt-in

Session 3 replaced this design.

The confirmed end first cut every Go handset's `Frame.Lifetime` to 20 ms at a burst's last frame. A simulated application that feeds its
device one frame per 20 ms and obeys the lifetime, as the manual of dcdc0b6 says, then dropped 27 frames in 10 bursts, even without
a pre-buffer, and none before. The tail arrives at 12 ms per frame, so any queue grows just when the lifetimes shrink. The radio, which ignores the
lifetime, held its last frames for longer than it had confirmed. `Config.PlaysAtOnce` now selects the short lifetimes. The simulator, the benchmark and the SIP
gateway set it, so the measured turnover applies to them and to pages, and not to a Go program with the default.

## Session 3: the first frame, the reserve, and one promise instead of short lifetimes

[confirmed-end.md](confirmed-end.md#session-3-rooflines-and-results) has the rooflines and the runs on real processes. The figures here are simulated, on
`conversation.json` with 600 handsets, two or three seeds each. Pauses are per minute, above 45 / above 100 ms.

### The reserve

A listener waited 25 ms after a batch was overdue before it asked its source. Every repair's pause contains that wait, so it is worth as much reserve.

| Wait for the first request | Uncovered | Playout p50, ms | Pauses | Datagrams per listener-frame |
|---|---|---|---|---|
| 25 ms | 65 ms | 204 | 3.8 / 0.70 | 0.658 |
| 25 ms | 75 ms | 195 | 3.7 / 0.72 | 0.658 |
| 10 ms | 65 ms | 204 | 3.8 / 0.59 | 0.657 |
| **10 ms** | **80 ms** | 190 | 3.7 / 0.58 | 0.660 |

I expected the earlier request to cost datagrams, since a loss at the talker makes every listener ask. The talker's repair is later than either wait, so they asked before too.

### The first frame

Frame 0 waited for its successor and for the allowance for jitter. Both end at about the same time, which is why session 2 gained nothing from changing one.

| Version | Press to ear p50, ms | Pauses | Missed of 66,900 pairs in `starts` |
|---|---|---|---|
| Before | 208 | 3.7 / 0.60 | 1 |
| Frame 0 does not wait for its successor | 202 | 3.9 / 0.77 | |
| Frames 0 to 2 do not, and start 8 ms earlier | 195 | 3.9 / 0.77 | |
| The same, and the first datagrams repeat their predecessors | 195 | 3.8 / 0.52 | **10** |
| The same, with six probes per request for those frames | | | 10 |
| The same, with a whole train at the first request | | | 0, for 9% more datagrams |
| **Only frame 0 does not wait; 8 ms earlier; repeated predecessors** | 195 | 4.9 / 0.53 | 2 |

`starts` has bursts of 0.4 s on links that lose 4% in runs of 2.5. I built it after the version with three frames had missed two pairs of `storm_small` at a burst's start.
A frame that has played cannot divide the following pause, so its successor has 190 ms instead of its whole deadline.

- In the chosen version frame 1 still waits for frame 2, so it plays about when it did before. Speech starts 13 ms earlier, and the output stretches the first frame by that much.
- Repeated predecessors in a large group failed two tests. They multiply a relay's bytes, and a standby's first frame is followed by 265 ms of silence if the fan-out server has failed.
  They and the early start of frame 0 are therefore for small groups only. A server of the previous release repeats nothing, and its listeners cannot tell.

**That version landed with a bug.** Two of 28,000 random scenarios (9417440, 9419719) had a gap of 219 ms after frame 0 during a planned change, which P4 forbids. In one, the talker
changed its replica after that frame; in the other, a run of losses outlasted the redundancy. A server now marks a burst's first batch as delayed while any member drains or stops, and
for 10 s after any change of a member, and the listener then holds frame 0 as before. Both seeds pass with only that change. Outside such changes the rare gap remains, and breaks no promise.

### `PlaysAtOnce`

The short lifetimes were a second kind of deadline, with their own bookkeeping in the player, the call and the callback queue. The next hold waited 10 ms for the last of them,
and an application with any queue could not keep them. `PlaysAtOnce` now promises one thing: the device has every frame when the callback of `EventBurstEnded` returns.
That is P1's definition of playout. It shortened release to grant from 272 to 261 ms, and an emergency from 398 to 386 ms.

`ringtalk radio` keeps it by writing its queue, normally two or three frames, to the device ahead of time. Its speaker sounds no earlier for that: the device's own latency
follows, as it does for every handset. The SIP and Mumble gateways, the example and the demo pass each frame on in `OnFrame`.
