# Pages on slow, lossy links

## Problem

`pages_lossy.json` (40 ms and 28 ms of jitter each way, 2% loss in runs of 2.5, 80% pages) missed 2.2 to 4.7% of its pairs, with 27 to 57 violations.
A temporary trace recorded each frame's age at the gateways and its slack at the pages. Of 986 missed pairs, 922 had reached the listener's gateway
in time, and were lost on its downlink. Drains had little to do with it: they only turn a gap of 200 ms into a violation, for half of the run.

## The limit

A page starts a frame until 375 ms after its capture. The oldest frame of a batch of four reaches a gateway at 142 ms (median), and one of three at 121. A repair leaves
about 160 ms after the batch, and takes 50 to 65. That leaves 15 to 35 ms, which is one round, and less than none if the gateway is in another site.
A burst meets 0.4 runs of losses, and each further packet ends 40% of them. So a miss rate of 0.3% needs ten packets before the deadline.

## Causes and changes

The model is `loss_model_test.go`: two links, the real `pagelink.Stream` and the jitter buffer. Its figures are missed bursts of 10,000 or 20,000, for a listener whose gateway is
in another site, and each row adds to those above it. They precede the model's 5 ms for the event loops.

| Cause | Change | Missed, % | Datagrams per frame |
|---|---|---|---|
| | Before (5,000 bursts) | 4.1 | 0.49 |
| The rule for batches of three asked for a delay above 50 ms, which was capped at 50 | The link's round trip decides | 0.51 | 0.55 |
| The only round in time had four packets | A reported loss gets ten, three of them copies | 0.20 | 0.57 |
| A talker's frame was repeated for 90 ms, and repaired after 170 | 150 ms on a slow link, and 170 at the gateway | 0.16 | 0.60 with an earlier repair, which was dropped |
| A late batch had no time for any repair | It gets probes and a copy, from the upper half of the repair budget | 0.13 | 0.61 |
| Four lost reports left the gateway unaware for 400 ms | Eight, each with a probe, on a slow link or behind a gap | 0.075 | 0.63 |

| Cause | Change | By itself |
|---|---|---|
| The cap of 50 ms cost a page in another site 13 to 19 ms at each end | 100 ms if the wall clocks confirm the symmetry | Not measured alone |
| The frame before a hole started with up to 170 ms of slack, so one lost frame could make a gap of 200 ms | It waits until 30 ms, as in the Go player | Gaps above 200 ms in 40,000 bursts: from 16 to 4. Pauses above 45 ms: 15 to 30% more |
| A gateway skipped a missing frame after 190 ms of silence, at an age of 240 ms | It waits until 325 ms | 6 to 10 pairs per run |
| A change of mode and a resumed press waited for the loop up to seven times | They are posted | A talker's repeated frames took 75 to 158 ms at a kill, and 65 to 91 afterwards (one run each) |
| A backlog had no copies within 1 s of another urgent message | It always has | One lost packet had cost 59 listeners 12 frames |
| A page's new gateway began with its latest frame, which overtook the primary's | Only a primary does that | 1 to 10 pairs per run |
| A new connection could rest on two slow round trips for 8 s. One had an estimated delay of 162 ms instead of 45, and its frames expired that much sooner | It pings five times at once | Seen once per run or less; not measured |
| Batches of five caused keepalives and reports, and so looked like congestion | Both ends follow the batch's size | From reading; not measured |

## Runs

They had 23 cores that other jobs shared, and the later ones include that day's other changes. **The goals of 0.3% and no violation are not met.**

| Workload | Code | Missed, % | Violations | Steal, % of a core | Generator's lag p99, ms |
|---|---|---|---|---|---|
| `pages_lossy` | Before | 2.2, 4.0, 4.7 | 27, 57, 50 | 18, 1, 0 | 3, 4, 6 |
| | After the first change | 0.86, 0.97, 0.71 | 4, 8, 0 | 6, 3, 0 | 5, 10, 5 |
| | After the backlogs' copies | 0.19, 0.71, 0.92 | 4, 2, 5 | 0, 0, 122 | 7, 10, 19 |
| `pages` at 0.7 of its size | After | 0.032 | 0 | 0 | 4 |
| `pages`, one quiet run on 32 cores | After | 0.053 | 1 | | |
| `pages` at 1.05, one core per server | Before | 1.4 (0.26 of the admitted; 9 refusals) | 1 | 4 | 7 |
| | After, same seed | 6.8 (0.65; 26) | 5 | 8 | 6 |
| | After, another seed | 41 (11; 275) | 908 | 108 | 27 |

With one core per server the result is worse than before, in one pair of runs. Most of its misses were late at the gateway during the drain, and the repair budget ran out. The suspect is
the precaution for late batches, which adds datagrams until the gateway notices its congestion. Limiting it to slow links is untried.

## Not built, or dropped

| Option | Result |
|---|---|
| An acknowledgement of every batch on a slow link | 2.02 to 1.88% missed, for 0.2 datagrams more |
| A repair 15 ms sooner | 0.20 to 0.18%: the report is as late as the timeout |
| That, and a report 15 ms sooner | 0.09 to 0.025%, for 0.3 datagrams more |
| A precaution also for batches with 15 ms to spare | 0.09 to 0.06% in one site, but 1.8 datagrams per frame in another |
| Batches of two | 0.55 to 0.32% on a worse link, for 0.2 datagrams more |
| Replacing a drained gateway in the same site, outside the placement | Not built. Pages in another site have half of the late frames, but few misses |

## Wrong guesses

- **That "slow" could be a mean round trip above 100 ms.** Real processes add 10 ms to the model's 91, and more under load. `pages.json` then had batches of three, whose load made
  more links slow. The limit is now 110 ms, and the least round trip must exceed 95.
- **That false congestion was the cause.** In the first runs 40 to 86% of the late frames came from gateways that called themselves congested. Other jobs had filled the host.

## What stands in the way

- **A crash.** A page learns of it after one delay, and its standby's backlog takes a round trip through another site: 315 ms and the servers' time, for the oldest frame of a batch.
  A tenth of the dead gateway's listeners lose a frame or two. A talker whose socket's close is lost turns to its standby only when a confirmation is overdue, too late for one batch.
- **A gateway in another site** on such a link costs up to 1.2 datagrams per frame, since most batches need the precaution.
- **A talker sends 340 kbit/s** instead of 230 on a slow link.
