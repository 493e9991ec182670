# Bytes behind a stall

This amends the budgets of [repair-policy.md](repair-policy.md).

Problem: lte_trace had 87 violations per run and lte_with_loss 178, against targets of 24 and 91. Each is a loss of more than 200 ms beyond
what the link forces. After a stall of 1 to 2 s the trace passes about 80 kB/s, so 16 kB of anything but audio make a violation.

## What was in the queue

We logged every message of single handsets around such stalls, and then removed one source at a time (lte_trace, three seeds).
A talker's stall counts once per listener, so that column is coarse.

| Removed | Violations from a listener's stall | From a talker's |
|---|---|---|
| Nothing | 183 | 82 |
| Answers to NACKs | 53 | 58 |
| Catch-up | 80 | 105 |
| Repetitions of a burst's start | 107 | 116 |
| The talker's repetitions | 179 | 17 |

The logs also showed three faults:

- Each old grant that left a queue triggered a renewal, to every parent: 28 requests in 8 ms.
- Each queued repetition of a burst's start got its own acknowledgement.
- A stall longer than 300 ms looked like the end of live audio, so a download asked for 24 chunks instead of 8.

## Options

Violations per run, four seeds. All rows but the first have those three fixes.

| When the budget shrinks, and to what on the downlink | lte_trace | lte_with_loss | `TestLossAfterAStallCostsNoFrame` |
|---|---|---|---|
| Never | 87 | 178 | Passes |
| After a stall of 100 ms, to 2 kB | 22 | 70 | **11 frames lost** |
| After a stall of 200 ms, to 2 kB | 56 | 118 | Passes |
| When stalls outweigh losses (two weightings), to 2 kB | 36, 37 | 88, 88 | Passes |
| After a stall of 100 ms, to 6.3 kB: chosen | 25 | 73 | Passes; 5 kB loses 6 frames |

The rules that wait for more evidence probably lose because most violations are a handset's first long stall, and only the short ones precede it.
The talker and the repetitions of a burst's start keep 2 kB. No test covers an outage of the uplink just after a stall.

The price is in the catch-up: its p99 on lte_trace rose from 1,881 to 2,039 ms. A window of 3 chunks gave 18 violations and 2,139 ms.
An idle window of 36 chunks regained nothing. Live audio ranks higher.
With server faults it was 1,889 ms before this change, and 2,109 ms with one site killed and another isolated; neither was repeated.

## Session 3: what else waits behind a stall

**K78 stays open.** A scratch build logged every datagram that waited more than 120 ms. After the downlink's stall of 1.4 s, a listener of two groups had 18 kB of first transmissions
and 20 to 35 kB of other datagrams in its queue. The trace passes 24 kB in 50 ms, and then slows down. New among them were:

- a window of a download, 9 kB, which the handset requested during the stall;
- a query for the end of a burst from each of two servers, every 30 ms;
- up to 57 kB of redundant copies, for a whole burst whose acknowledgement had waited in a stall and so suggested a slow link.

To count violations, I cut the trace to the 40 s that contain its long stalls. The figures are violations in five seeds with 400 handsets.

| Design | Violations | Kept |
|---|---|---|
| Before | 82 | |
| One chunk instead of a window while the link delivers nothing; no query after 300 ms | 56 | Yes |
| Also probes after the deadline at a third of the rate | 52 | **No, after it had landed:** long outages had 11 violations instead of 6 in ten seeds. The rows with "also" and the last two include it |
| Also no redundant copies above a round trip of 300 ms | 50 | Yes. It saves 1.5% of the datagrams |
| Also half the budget for repeating a burst's start | 42 | No: `loss_runs` lost 278 frames instead of 213 |
| The second row, and the small budget for every talker and start | 47 | No: 16 violations in one seed of `loss_runs` |
| The fourth row, and large batches while the talker has no acknowledgement | 50 | No |
| The same, and the talker stays with its assigned parents meanwhile | 44 | No: within the noise, and it delays a failover |

On an earlier build, with three seeds:

| Design | Violations |
|---|---|
| Before | 84 |
| The first two changes above, and the small budget for talkers and starts | 32 |
| Also the small budget for every link that has received 100 datagrams and lost none | 27 |
| Instead, every budget near zero and no copies of late batches | 23 |

**The whole trace does not confirm the gain in violations.** Four new seeds had 68 before and 66 after, because one talker's stall can count 40 times. The frames lost beyond
the excuses fell by 13%, and the misses from 1.24 to 1.22 times the bound.

So **no repair policy that I tried reaches zero.** What remains is the talker's queue of first transmissions, renewals and subscriptions, which costs every listener about five frames. A listener's own stall, or a second group, adds the rest.

Not built:

- **The server pauses a listener whose requests show that nothing arrives.** That would remove most first transmissions from the queue. But the listener must ask to resume, and in this trace the uplink
  stalls for 1.7 s just when the downlink recovers.
- **The talker pauses until a probe returns.** If its downlink is the one that stalls, every listener loses 1.4 s that arrives today.

## Session 4

**K78 stays open, and no design was tried.** Seeds 9900001 to 9900004 have 27 violations. In five traced stalls of 1.45 s, the queue held 14 to 17 kB of first transmissions,
5 to 7 kB of probes, 5 to 20 kB of copies, and up to 13 kB of repeated starts of bursts. Session 3's smaller budgets for those cost more on lossy links than they gained.
