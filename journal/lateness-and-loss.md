# Lateness is not loss

Session 2. This amends [repair-policy.md](repair-policy.md) and [stalling-links.md](stalling-links.md). All figures are simulated unless stated.

## Still open

  The half train after a proof, which this change deleted, is the first suspect for the probes.
- **The code did not shrink.** This change added 93 lines, and each remaining rule that was removed for a trial gains on some link.
- **K78 is smaller, not fixed.** lte_trace has 7 or 8 violations per run instead of 35 to 38, and misses 1.22 times its bound instead of 1.23. With loss added, nothing has changed.
  Without any repair an earlier version still had five per run: each stall costs two or three frames more than the oracle (the deadline of 385 ms, and the wait for a batch),
  and a long burst meets several. Untried: a talker that sends only probes during a stall, and its newest frames afterwards. That would beat the oracle's queue. But a talker cannot
  tell a stall of its uplink from one of its downlink, so the server would have to say that it hears nothing.
- **K103 is smaller, not fixed.** Unannounced queues multiply the traffic by 2.0 on average in their first 4 s, and by up to 2.9. The first silence gets a full train,
  which `TestLastRepairRoundsReachEveryReplica` requires of a link without a history.
- **K104 is open.** A listener sends about 4.5 NACKs per burst against 2.1, and 89 datagrams in the stall test against 60; its bytes are within the limit now. Most NACKs follow a loss on the
  *talker's* link. Untried: the server answers a NACK for frames that it lacks, so that no train follows. That answer arrives about when the final phase begins, so it may have to be unsolicited.
  The third part of K104 asks for *more* NACKs at the other replicas, for which no link model shows a need.
- **The evidence on a link has one owner, a server's statements do not quite.** `HasFullLink`, `HasBacklog` and `IsLoaded` are still read in `subscription`, `exchange` and `floor_request.go`.
- A server learns that a listener's link queues only from its Subscribe, up to 12 s late.

## Session 3: a NACK that many listeners send

Behind an unannounced queue, a NACK that has crossed its frame looks like a loss to the server, and got nine probes on average. But listeners lose datagrams independently. Once more than
three of them, and an eighth, have requested one frame, the others get one copy and no train.

| | Without | With |
|---|---|---|
| Traffic in the first 4 s of queues: mean and maximum, of 300 and 120 seeds | 2.29, 4.07 | 2.01, 2.91 |
| loss_runs, seeds 64 to 69: datagrams; missed; violations | 2.68; 0.23%; 4 | 2.54; 0.35%; 5 |
| busy_stalls, the same seeds: missed; refusals | 16.5%; 416 | 14.2%; 322 |

Single seeds of loss_runs miss 0.03 to 0.8%, so six do not settle whether the rule costs audio there. The next table has this rule together with the session's changes to trains and
reconnections. All but busy_stalls are reduced to 400 or 600 handsets.

| Seeds 61 to 63 | Missed, before and after, % | Violations |
|---|---|---|
| delay_spikes | 0.023, 0.022 | 0, 0 |
| storm_cellular | 0.13, 0.11 | 0, 0 |
| lte_trace | 11.9, 12.3 | 6, 5 |
| busy_stalls, seeds 61 to 69 | 15.5, 15.1 | 0, **1**: one listener lost 12 frames before the stalls began; not traced |

## Problem

With all nodes stalling for 80 ms, 15% of the time, a listener-frame cost 2.36 datagrams instead of 0.86. Each silence got trains of NACKs and probes. And a link that loses 4% in runs of
six outlasted the same trains: `loss_runs` missed 0.42% with 18 violations in three seeds.

## Design

`path.condition` holds the evidence of a node's link: lasting gaps in the packet numbers, the longest recent run of them, the longest unexplained delay, and a decaying count of the silences
that an *original* batch ended. A silence that a repair ends counts for nothing: it shows a loss somewhere.

Where most silences are lateness, the listener sends one NACK and leaves the decision to the server, which knows when it sent the frames.

## Steps

Three seeds each. `stall` is that case with 9 servers and 400 handsets, `spikes` and `lte` are delay_spikes and lte_trace with 400 handsets. The misses of `stall` vary by 2 points between runs.

| Step | stall: datagrams | Others |
|---|---|---|
| Before, with the ramp of batches | 2.36 | loss_runs 0.55%; spikes 0.01%; lte 34 violations, 1.18 times the bound |
| A budget of NACKs, which each lost datagram refills | 1.48 | **loss_runs 9%**: the talker's losses emptied the budget of listeners that needed it |
| Count late originals instead; a proof restores the full intensity | 1.60 | loss_runs 0.47%; lte 18 violations |
| Trains three times as long after long runs | | **loss_runs 1.6%**: they exhausted the server's quota for the listener |
| Twice as long, with twice the quota | | loss_runs 0.24%, but 16 violations from one run of about 50 on a talker's uplink |
| A train for the talker too; no backlog for each silent parent in turn; a smaller budget for a burst's start | 1.57 | loss_runs 0.25%, none; lte 10 violations |
| The least intensity on a link that was 50 ms late and has lost nothing | 1.59 | lte 2 violations, 1.13; **spikes 0.11% with 6 violations** |
| Such a link gets only small batches and the small budget; a faster score; the server wants 5/4 of a round trip for a whole train | 1.33 | lte 8, 1.13; spikes 0.03% |
| Lateness counts three times after a stall of the own process, which also stops probing the parents | 1.23 | spikes 0.008% over eight seeds, as before |

Wrong guesses and failures:

- I expected the server to tell a crossed NACK from a loss reliably. With its old threshold of 3/4 of a round trip, it answered half of the needless ones.
- Originals that arrived behind a hole counted as late, which put lossy links at the least intensity: loss_runs 0.56%.
- Large batches for every link that is mostly late cost lte 1.21 instead of 1.14. Only a higher score selects them now, which needed a decay instead of a fixed leak.
- Not probing the parents of any link that is mostly late kept listeners at a fan-out server that fell behind.
- Single frames on a stalling link gave lte 1.165 instead of 1.178, for 31% more datagrams.
- Repeating each batch as a precaution after long runs gained nothing (0.28% against 0.27%, six seeds). Twelve copies of a late batch instead of four gave 0.31% instead of 0.44%,
  but the server does not know which listeners need them.
- With a requested probe at the full weight of the quota, loss_runs misses 0.60% with 5 violations, instead of 0.27% with none (six seeds).

## Rules that were deleted, and rules that stay

Deleted: both buckets of late audio, the rationed intensity, the half trains after a proof and at the least intensity, and the pause between two gaps' first attempts.

`hard` is a small storm with 4% loss in runs of five, and `outage` has long cellular outages. Missed pairs in four seeds:

| Removed | stall | hard | outage | loss_runs | Kept because |
|---|---|---|---|---|---|
| Nothing | 5,951 | 29 | 521 | 34 | |
| The earlier final phase after late timers, and the lower intensity after a stall of the process | 6,109 | 29 | 521 | 34 | `stall`, although within its noise |
| The earlier final phase of talkers and standbys, and the uncounted answers of other parents | 6,091 | 32 | 569 | 51 | loss_runs got 3 violations |
| One train for consecutive gaps | 6,024 | 31 | 587 | | 13 to 42% more datagrams |

In three seeds of an earlier version, `hard` missed 25 pairs instead of 18 without the short copies within a train. The talker's six probes per round made no difference on `hard` or
`outage`, so I deleted them, and loss_runs rose from 0.27 to 0.75%. They are back.

## Results

"Before" is the start of the session, or, with an asterisk, the parent of this change. The last column has the other changes of the session up to then, such as the lower playout delay.

| Workload, seeds | Before | After |
|---|---|---|
| 30 servers and 1,500 handsets at 40 ms, with stalls; 1 | 2.27 datagrams, 48.7% missed | 1.19, which is 1.39 times the 0.86 without stalls; 48.4% |
| loss_runs; 3, then 6 | 0.42%, 18 violations; 2.03 datagrams | 0.27%, none; 2.74. Single seeds range from 0.09 to 0.59% |
| lte_trace; 2 | 11.4%, 1.229 times the bound; 73 violations | 10.7%, 1.222; 15 |
| lte_with_loss; 2 | 12.8%; 241 violations | 11.8%; 227 |
| delay_spikes; 5 | 0.015%; 0.634 datagrams* | 0.016%; 0.661 |
| busy_stalls; 4 | 6.1% of the admitted bursts* | 6.1% |
| storm_cellular with 700 handsets; 3 | 0.22%; 2 violations* | 0.23%; 1 |
| storm_small; 2 | 18 pairs; 0.576 datagrams | 18 pairs; 0.625 |
| Long cellular outages; 4 | 3.7%; 32 violations* | 3.3%; 42, and 32 without the fixes of K75 and media-1. Single seeds have 3 to 16 |

The constants were tuned on the first seeds of the reduced workloads, and loss_runs has no other seeds. 500 random scenarios from seed 8,800,000 pass. No timed series was run, because the quiet
machine was taken, and no run had handsets of the previous release. Their formats are unchanged.

Seed 7700333 of the random scenarios no longer shows its loss, because the execution has changed. By its event log, all servers crashed twice within 2.4 s, and one listener then heard nothing until
7.5 s after their return, while each server was isolated for part of that time. That fits K98: the servers could not ask it to return. No datagrams were traced.

## Session 4: short lateness

On hosts that stall briefly, this round missed about twice as many pairs as dcdc0b6. We suspected the shorter playout delay, wrongly. Nearly all misses were those of stalling listeners:
their late score had selected the least intensity, whose one request and one copy fail with one further loss. But lateness of 30 to 60 ms ends before the final phase, so it never caused a train.

`short` has 9 servers and 500 handsets on the storm's links, with an addition and a drain. All servers and 30% of the handsets stall for 20 ms, 10% of the time. `heavy` is the case of 80 ms above, with 300 handsets;
without stalls it needs 0.774 datagrams per listener-frame.

| Lateness that counts | `short`, seeds 1 to 8: missed; lost frames; P4 | `heavy`, 4 seeds: datagrams |
|---|---|---|
| dcdc0b6 has no such score | 24; 193; 9 | 2.10 |
| From 30 ms, as before | 70 (27 of them in one burst); 427; 16 | 1.07 |
| The same, unless the listener's own stall explains it | 31; 248; 9 | |
| **From 60 ms** | 23; 209; 8 | 1.15 |
| From 80 ms | 17; 181; 7 | 1.28, above the limit of 1.5 times |
| None | 17; 184; 7 | |
| From 50 ms, with a weight that grows by 1 per 40 ms | 29; 228; 12 | 1.10 |

| New seeds | dcdc0b6 | Before | After |
|---|---|---|---|
| `short`, 8: missed; lost frames; violations | 26; 216; 5 | 38; 328; 11 | 29; 222; 7 |
| delay_spikes, 3: missed | 0 | 3 | 3 |
| lte_trace, 3: missed; violations; datagrams | 1,135; 11; 0.75 | 1,009; 6; 0.83 | 1,008; 5; 0.86 |
| storm_cellular, 3: missed | 20 | 22 | 22 |
| busy_stalls, 1: missed; of which refused | 655; 576 | 146; 27 | 120; 9 |

**The cost:** on ten further seeds of busy_stalls, with only this constant changed, refusals missed 2,376 pairs against 1,899 of 60,000, and lost frames 2,961 against 2,963.

The three link models were reduced to 400 handsets. "After" includes this session's other changes up to then. Most remaining P4 gaps of `short` are 200 to 220 ms in both versions: a pause of 190 ms that ends in a stall of the listener.

Open: `storm_stalls.json`, whose three servers stall for 60 ms, still misses more than dcdc0b6. Seeds 5101 and 5102 miss 1 and 18 pairs against 0 and 10, with 94 lost frames against 29 and no violation. That was not traced.
