# Partial batches, and the ramp at a burst's start

Session 2. All figures are simulated, over three seeds, unless stated.

## Still open

- A talker of a small group still loses the frames that wait for their batch when it stops. Partial batches would add 37 datagrams
  per second to each such burst, about a fifth of its cost.
- A handset learns that a parent needs large batches from its Subscribe replies. A press in a large group sends no Subscribe,
  so there the statement can be 12 s old.
- `TestSurgeRefusesNoEmergencyAndPreferredPressesLast`, `TestSlowLinkOfOneServerCausesNoRefusal` and
  `TestDownlinkLossDuringTakeoverCostsNoFrame` failed with 2 of 24, 1 of 8 and 2 of 40 seeds before this work. Any change of the
  execution draws again. They failed with their own seed in several versions of this change, the first with 6 of 24 seeds in one of them, and
  `maxRampLoad` was lowered from 0.12 to 0.08 until it passed.

## Problem

A large group's talker that stops loses the one to three frames that wait for their batch. That exceeds 1% of a short burst, so every
listener misses it: 12.7% of the pairs in a workload that pauses a talker every 6 s. And the first batches of three frames delayed
the start of each burst by 40 ms.

## Partial batches

| Design | Result |
|---|---|
| A flag, with which the replica defers the batch | The prototype. It allocated a timer per frame, crossed between servers, and, by its code, sent frames with a later expiry than the release then reported, which risks P1 |
| **A kind of its own, which the first server holds for 70 ms** | 0 of 8,100 pairs missed instead of 1,035. Only the talker's session needs version 4 |

The held message is an ordinary talk message that the network has delayed, so authorization, expiry and turnover need no new rule.
Each partial batch replaces the previous one, so a complete batch need not cancel anything.

## The ramp

| Workload | Press to ear p50, ms | Datagrams per listener-frame |
|---|---|---|
| conversation, 600 handsets | 248, then 207 | 0.52, then 0.59 |
| storm_small, 700 handsets | 281, then 240 | 0.749, then 0.781 |

On real processes that shared four cores, one run each, the small conversation had 217 ms, above the target of 210, and the workload with pausing talkers missed none of 2,884 pairs.

- The first version ignored limited links. Forty listeners of single frames filled a link of 1,500 datagrams/s, with 12 violations.
  The server now says in its reply whether it can afford the ramp.
- With home servers, a restart lengthens the path by up to 45 ms while the playout delay is still minimal, which gave pauses of 70 ms.
  Counting the wait for a frame's successor in the player's delay left 65 ms. That mode keeps the short ramp.
- A takeover's first batch had four datagrams, all of which a listener with 20% loss misses once in 600 times. It has five now.

## Session 3: a shorter ramp

`storm_small` took 8.6 to 8.9% more datagrams than `dcdc0b6`, against a limit of 8%, and the ramp was most of that. `conversation.json` with 600 handsets, two seeds:

| Frames per step of the ramp | Growth of the delay per frame | Datagrams per listener-frame | Pauses per minute above 45 / 100 ms |
|---|---|---|---|
| 7 | 6 ms | 0.658 | 4.9 / 0.53 |
| 5 | 6 ms | 0.634 | 6.2 / 0.82 |
| **5** | **7 ms** | 0.632 | 5.7 / 0.59 |

The first 20 frames are now stretched by 35% instead of 30%. Press to ear is unchanged.
