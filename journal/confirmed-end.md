# Confirmed end of a burst

Session 2.

## Open

- **A silent subscriber keeps the timer for its group** until its subscription expires after 48 s. So does one listener of
  `dcdc0b6`, one without `PlaysAtOnce` (a radio with a transmitter is such), and one that has lost the burst's last frame. These turnovers are the 95th percentile.
- **The next talker is selected at the seal,** about 110 ms after the release. A later request of high priority waits for that talker. Only an emergency overtakes it.
- **Groups with a fan-out server rarely gain on a bad link:** one unconfirmed listener of 130 keeps the timer (median 475 ms at 4% loss, simulated).
- **A server that has reported serves no listener**, also not one whose own fan-out server crashes within the burst's last 200 ms.
  That listener loses the last batch. It needs a waiting request, and was not seen in the seeds.
- A hold that moved between gateways, or whose frames a page copied to its standby, is not sealed within the next 1.1 s.
- Listeners confirm whether or not anybody waits: 1.1 datagrams per listener and burst, of 127. A flag in the last batch could save
  about half, but `BatchFlags` has no free bit.

## Problem

The next hold waited until the last frame had expired: 450 ms from release to grant, on a path where the last listener has played it
after about 200. The prototype had listeners confirm to a sole forwarder. It shortened 29% of a storm's turnovers, and kept its
knowledge of departed subscribers in state that a resumed burst resets.

## Design

It is termination detection over the servers that the frames reached. `spec/turnover.pml` came first, and fails without each of 11 rules.

1. The talker seals its burst once every frame is acknowledged, and lists the servers to which it has sent unexpired frames.
2. If a request waits, the controller queries them, and each passes the query to the servers that it has supplied.
3. A server keeps one time per subscriber: until when the frames sent there can play. A confirmation lowers it, and a departure
   leaves it with the stream. No flag belongs to a burst, so a pause resets nothing, and a standby that got only the first batch
   drops out by expiry.
4. It reports to the controller, with the servers that it has supplied, and takes no new recipient afterwards.
5. The wait ends when the set of listed servers is closed.

| Option | Why not, or why |
|---|---|
| Each server reports to its parent (an echo wave) | Not built. Replicas supply each other, so it needs a spanning tree, and a large group pays three hops instead of one |
| **Each server reports to the controller** | A cycle is only a set that is closed already. At most 96 fan-out servers report |
| Listeners promise a time when the last frame arrives | Not built. It saves the commit, and leaves time to repeat a lost confirmation. But a timer that is later than the margin must drop the last frame, which is a missed burst. A margin of 30 ms uses up the gain (calculated) |
| **Listeners confirm after the last frame** | No frame is at risk |
| Two copies of each confirmation | Not built. Losses come in runs, so it halves the failures for twice the datagrams. The server asks for an overdue one instead |

**Restarts needed two rules, and the second was not foreseen.** A new process does not know what its predecessor delivered, so it reports
no end within its first second. And the controller may hold the *predecessor's* report while a supplier sends the frames again to
the new process, which has no fence. A supplier therefore does not trust a peer process that it has known for less than a second.

**`Frame.Lifetime` was a promise to applications.** One that buffers frames may play them until then, which was up to 250 ms after a
confirmation. With [`PlaysAtOnce`](playout.md#session-2-short-lifetimes-are-opt-in) it is at most 80 ms, and in the tail it ends 10 ms after the last frame. The confirmation states that
remainder. With 100 and 20 ms, a pre-emption took 9 ms longer (simulated, with a quarter of the presses as emergencies).
`client.Handset` confirms from its callback queue, so a slow application delays the next
talker and loses nothing.

A gateway of `dcdc0b6` disconnects a page for an unknown message, so the page confirms only if `burst_ended` asks for it.

## Measurements

Simulated `conversation.json`, seed 5; p50 / p95 in ms. An emergency has about 10 samples per run. Rows are cumulative.

| Version | Release to grant | Emergency to grant | Server datagrams per listener-frame |
|---|---|---|---|
| `dcdc0b6`'s timer | 450 / 499 | 579 / 607 | 0.498 |
| Confirmed end; [smaller reserve](playout.md), and the tail 5 ms per frame faster | 304 / 423 | 435 / 618 | 0.513 |
| Tail 8 ms faster, an emergency's early commit, and the talker's ramp of batches | 289 / 412 | 406 / 493 | 0.591, from the ramp |
| Final playout | 287 / 413 | 408 / 493 | 0.593 |

Confirmation was not measured without the smaller reserve. The prototype gave 382 ms for that.

Real processes on a quiet 32-core machine, `conversation.json` with seed 71, three alternating runs each; p50 / p95 in ms. The candidate
still had output lifetimes of 100 and 20 ms. No run missed a burst or had a violation. `dcdc0b6` reports no p95 and no delay per frame.

| Run | vCPU wait, s | Playout | Press to ear | Release to grant | Emergency (about 20) | Pauses above 100 ms per minute |
|---|---|---|---|---|---|---|
| `dcdc0b6` | 0.14, 0.15, 0.17 | | 255, 255, 255 | 456, 455, 455 | 593, 603, 602 | |
| 1 | 0.17 | 198 / 225 | 217 / 242 | 298 / 434 | 428 / 463 | 0.66 |
| 2 | 0.07 | 198 / 224 | 216 / 239 | 297 / 427 | 441 / 519 | 0.67 |
| 3 | 4.54 | 198 / 225 | 217 / 242 | 298 / 426 | 426 / 550 | 0.64 |
| Target | | 200 | 210, missed | 300 | 420, missed | 1 |

Server datagrams per listener-frame rose from 0.50 to 0.60, mostly from the ramp. The servers' CPU time per listener-frame was 11.9 to 13.4 µs, against 12.2 to 12.6.

Press to ear cannot reach 210 ms while frame 0 waits for frame 1: the grant takes 114 ms, frame 1 follows after 20, and its path takes 78.
Without that wait, a loss of frame 1 costs a frame or a gap above 200 ms. Starting 12 ms earlier gained 2 ms, and raised the long pauses by a fifth (simulated; not kept).

Simulated `storm_small.json`, seed 2, before the ramp → `02c61b46`: release to grant 467 / 545 → 339 / 489 ms, emergency 622 → 483 ms, missed
pairs 16 → 1 of 82,000, server datagrams +6.7% with the ramp, and no violation.

At `a208fb41`, with `--parallel-sites` and all other changes until then: 336 / 486 ms, 13 missed pairs, and +8.0% datagrams, which is the target's limit.

With half of 90 handsets as emulated pages, on real processes on three cores of a loaded machine (one run each), release to grant fell from
588 to 385 ms, and playout from 267 to 202 ms.

21,800 new seeds, from 7,100,000 and from 7,300,000, had no violation of P1. They ran on five successive builds, 1,200 of them on `a208fb41`.
Without a server's wait for its listeners, the first seed finds a superseded frame. 18 seeds failed otherwise: 12 on `lost_acknowledgement`,
four on a receipt (7106073, 7108090, 7108857, 7303179), and two on `audio_loss` (7105027, which also fails without this change, and 7116780).
In the first two receipts, a removed member played further frames after its count was taken as exact. The others were not traced.

## Session 3: rooflines and results

### Where each wait goes

`conversation.json` has links of 28 to 42 ms, and 11 ms between sites. The roofline takes each link at 35 ms, or at 42 where the slowest listener decides, and the usual hop between sites.
The parts are medians from the history of one simulated run with 600 handsets, so they need not add up exactly.

| Wait | Part | Roofline, ms | Simulated, ms | What the rest buys |
|---|---|---|---|---|
| Press to ear | Press to grant: two links, two hops and a commit | 114 | 111 | Nothing. The faster of two copies beats the mean link |
| | Grant to frame 0: two links and a hop | 81 | 88 | An allowance for jitter |
| Capture to playout | Two links at full jitter, and a hop | 95 | 191 | 60 ms: batches of four. About 30 ms: the reserve for repairs |
| Release to grant | Release to the last frame's playout, which was captured 20 ms earlier | 75 | 149 | The buffered frames, which already play 40% faster |
| | From there to the grant: two links and up to two hops | 95 | 101 | The slowest confirmation |
| Emergency | Press to the holder's stop: two links, two hops and a commit | 114 | 111 | |
| | The turnover, whose last frame is 10 ms younger | 180 | 156 + 116 | As above. The next talker's site is random, and there are 23 samples |

Real processes add 3 to 4 ms to a grant and to playout, and 7 to 15 ms to the longer chains. The remaining headroom is the playout delay, and so the batches: it is a trade against the servers' cost.
Without synchronized clocks, no promise of a listener can overlap the two links that follow its last frame.

### Each change by itself

Simulated with 600 handsets, two seeds, p50 in ms. Rows are cumulative.

| Change | Playout | Press to ear | Release to grant | Emergency |
|---|---|---|---|---|
| Before | 204 | 207 | 284 | 392 |
| Every queued grant commits at the seal, as an emergency's did | 204 | 207 | 272 | 398 |
| [No output lifetime](playout.md#playsatonce) | 204 | 207 | 261 | 386 |
| [A smaller reserve](playout.md#the-reserve) | 190 | 207 | 253 | 376 |
| [The first frame](playout.md#the-first-frame) | 190 | 195 | 252 | 374 |
| [A shorter ramp](batch-sizes.md#session-3-a-shorter-ramp) | 192 | 194 | 254 | 377 |

I expected 24 ms from the early commit, and it gained 12. The commit had partly overlapped the output lifetime.
Session 2 feared that it would need a return of the withheld grant to the queue. It does not: the queue's order is that of the log, and the selection still follows the end of the previous hold.
The model is unchanged, since it has no commit, and the emergency already took this path. The datagram that wakes the radios still waits until 150 ms before the hold can start.

Not built: a follower in the talker's site could send the grant as soon as it has stored it, which would save 22 ms for two presses in three. It would move the epoch fence to the followers.

### Real processes

A quiet 32-core machine, before the first frame was held during planned changes. `conversation.json` with seeds 4401 to 4403, alternating; p50 / p95 in ms. No run missed a burst or had a violation.

| Run | vCPU wait, s | Playout | Press to ear | Release to grant | Emergency (14 to 23 samples) | Pauses above 100 ms per minute |
|---|---|---|---|---|---|---|
| `dcdc0b6` | 0.23, 0.19, 0.20 | | 256, 254, 254 | 455, 454, 454 | 591, 589, 592 | |
| 4401 | 0.43 | 195 / 210 | 205 / 231 | 265 / 434 | 400 / 537 | 0.54 |
| 4402 | 0.19 | 194 / 210 | 203 / 224 | 264 / 434 | 400 / 586 | 0.52 |
| 4403 | 0.21 | 194 / 210 | 203 / 228 | 264 / 419 | 410 / 472 | 0.48 |
| Target | | 200 | 210 | 300 | 420 | 1 |

One later run on 14 shared cores of a machine with a load of 130 had 202, 218, 273 and 400 ms, and 120 ms to the grant instead of 114.

The final code (`54915dc2`), without alternating runs of the release, seeds 4405 to 4407, vCPU wait 1.15, 0.20 and 0.17 s: playout 194, 193 and 195 ms; press to ear 204, 203 and 204;
release to grant 265, 264 and 266; emergency 401, 396 and 398; 0.61, 0.52 and 0.60 long pauses per minute; no miss and no violation. One run of `storm_small` (4405) had a turnover
of 319 / 491 ms, 0.612 datagrams per listener-frame and no violation. It missed 8 pairs, all in bursts whose talker the workload killed.

### Other workloads

Simulated at full size, before the first frame was held during planned changes.

| Workload, seeds | Before | After |
|---|---|---|
| `storm_small`; 2 and 3 | `dcdc0b6`: turnover 468 ms, 0.575 datagrams, 9 missed pairs. The session's start, seed 2: 337 ms, 0.624 | 301 / 483 ms, 0.614 (+6.9%), 29 pairs |
| `delay_spikes`; 2 | 3 pairs | 2 |
| `busy_stalls`; 2 | 781 pairs | 552 |
| `storm_cellular`; 2 | 148 pairs, no violation | 179, and one violation, after which the [rarer late probes](stalling-links.md) were reverted |
| `lte_trace`; 3 to 6 | 1.24 times the bound; 10, 7, 5 and 46 violations | 1.22; 27, 2, 4 and 1. Final code: 1.22; 10, 3, 6 and 47 |
| `talker_stops`; 3 to 6 | | No missed pair |
| `loss_runs`; 11 to 16 | 0.23%, and three violations | 0.19%, and three. Final code: 0.16%, and four |

Without the bursts whose talker the workload killed, each run of `storm_small` missed one pair, before and after. Whether such a talker has frames waiting for their batch is chance.

28,000 new seeds, from 9,400,000 and 9,500,000, had no violation of P1 on that code. Twelve failed otherwise: the two of [the first frame](playout.md#the-first-frame); three on other gaps
during planned changes (9411528, 9503389, 9507149); three on `lost_acknowledgement` (9404414, 9502967, 9504969); two on `no_resumption` (9504142, 9506509); one on `late_alarm` (9409959) and one on a
receipt (9413961). The receipt is explained in [heard-receipts.md](heard-receipts.md#session-3-facts-in-place-of-dates), and the acknowledgements in [dispatch.md](dispatch.md). `no_resumption` is the known issue joint-2. The gaps and the alarm were not traced. 6,000 seeds from 9,700,000 all pass on the final code.

## Session 4: an emergency and the withheld grant

Committing every grant at the seal (`dc37a111`) had a cost that I had not measured. An emergency pre-empted the withheld grant, and then waited until its grantee had
declined it, or for a whole lease if that handset had crashed.

| Option | Why not, or why |
|---|---|
| Commit at the seal only for an emergency, as before | It returns the 12 ms of every turnover |
| A command that replaces the grantee | It saves one commit, which mostly overlaps the wait anyway, and needs a new command type |
| **The controller requeues a grantee to which it has sent nothing** | The command exists since `dcdc0b6`. Only the controller that committed the grant knows that it is unsent, so a new one waits as before |

The third part of `spec/turnover.pml` came first, and fails without each of its four rules. The inquiry about the previous burst now lasts until a later grant is
*sent*, instead of for one further token. A grant also stays withheld while an emergency's own commit is under way.

Emergency to grant in ms, by the time from the release to the emergency's press. Simulated, six handsets on the links of `conversation.json`, medians of nine seeds.

| Next talker | Version | 0 | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 |
|---|---|---|---|---|---|---|---|---|---|---|
| Alive | `dcdc0b6` | 460 | 410 | 360 | 310 | 260 | 210 | 150 | 580 | 590 |
| | Before | 280 | 220 | 250 | 300 | 320 | 320 | 330 | 330 | 350 |
| | Requeue | 280 | 220 | 170 | 300 | 320 | 320 | 330 | 330 | 350 |
| | **Also withheld during the emergency's commit** | 280 | 220 | 170 | 170 | 320 | 320 | 330 | 330 | 350 |
| Crashed | `dcdc0b6` | 460 | 410 | 360 | 310 | 260 | 210 | 150 | 3,550 | 3,500 |
| | Before | 460 | 400 | 3,570 | 3,520 | 3,470 | 3,420 | 3,360 | 3,310 | 3,270 |
| | Requeue | 460 | 400 | 350 | 300 | 250 | 200 | 160 | 3,310 | 3,270 |
| | **Also withheld during the emergency's commit** | 460 | 400 | 350 | 300 | 250 | 200 | 160 | 170 | 3,270 |

From 200 to 300 ms, `dcdc0b6` is still faster with a live next talker. That talker now has its grant by then, so the emergency is an ordinary pre-emption.
A grant that has been sent to a crashed handset costs its lease in every version.

Simulated `conversation.json`, seeds 5101 to 5103, has the same medians before and after (`a6cbe303`): playout 188, press to ear 196, release to grant 254 and emergency 368 to 385 ms
(352 to 385 before). It did not run on real processes. 4,600 new seeds, from 11,390,000 and 11,391,000, all pass.
