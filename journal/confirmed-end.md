# Confirmed end of a burst

Session 2.

## Open

- **A silent subscriber keeps the timer for its group** until its subscription expires after 48 s. So does one listener of
  `dcdc0b6`, one without `PlaysAtOnce` (the radio is such), and one that has lost the burst's last frame. These turnovers are the 95th percentile.
- **The commit of an ordinary grant follows the last report**, which costs one round trip between sites (24 ms). Only an
  emergency's grant commits earlier. For the others, a request of higher priority would have to return the withheld grant to the queue.
- **A server that has reported serves no listener**, also not one whose own fan-out server crashes within the burst's last 200 ms.
  That listener loses the last batch. It needs a waiting request, and was not seen in the seeds.
- A hold that moved between gateways, or whose frames a page copied to its standby, is not sealed.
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
