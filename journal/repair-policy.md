# One repair policy for links that drop and links that queue

This replaces the link conditions and the schedule of [media-paths.md](media-paths.md). docs/media.md describes the result.

Problem: on 60 separate machines e83e423 missed 0.32 and 0.36% of storm_quarter's bursts, where 69fb68a missed 0.02%. A handset took two late batches
for a queue and stopped repairing. Two patches (a server must say that it is busy; a stall is at least 100 ms) gave 0.057 and 0.19%, and cost LTE
nearly twice the violations. Without any condition, LTE had four times the violations.

## Reasoning

Three link models want different things:

| Link | What saves a frame | Cost that matters |
|---|---|---|
| Runs of lost packets (mean 3) | Many datagrams: 30 answers and 13 NACKs for 10^-5 per gap | Server datagrams |
| Outages in time | A copy at the last instant, and blind copies for 150 ms after it | None |
| Stalls with a queue (100 kB/s afterwards) | Nothing. Each 2 kB of repair costs one more frame | Bytes |

So most datagrams are 64-byte probes, and few are copies. A probe that arrives proves a loss. On the first model it also uses up the run of losses, which is a
property of that model: on a link whose runs last for a time, the train is merely cheap.

## Steps

Simulated, on reduced workloads, one to three seeds. `runs` loses 3% in runs of 4, `outages` is 70 ms for 2% of the time. Counts are missed pairs or P3 violations;
one talker's stall in the largest group is 119 violations, so LTE counts are coarse.

| Step | Result |
|---|---|
| The two patches | delay_spikes 0.076%; lte_trace 1.36 times the bound and 372 violations; lte_with_loss 1.63 and 966; runs 9; outages 274 |
| Probes, 4-frame copies, a budget of 10 kB | lte_with_loss 1.26, but 11% missed on runs of losses: the server's limit of 0.3 repairs per delivery refused the probes |
| That limit only near capacity | 0.23% on those runs |
| 8-frame copies | 0.07%. With 4 frames, each recovery started a second final phase |
| The train before the copies instead of among them | 0.04% |
| No copies after the deadline | 147 violations on outages: a probe costs a further round trip. Copies for 160 ms: 10 |
| The player waits for one repair after a long outage | Part of the same gain; it had skipped to the newest frame |
| A small budget until packet numbers show a loss; one parent for floor requests in a stall | lte_trace without catch-up: 244, then 83 violations in three seeds |
| No failover while all parents are silent in a burst | 59 |
| Final phase 27 instead of 18 ms | runs 9 to 1; storm_quarter 0.011 to 0.008% of admitted bursts, for 1.5% more datagrams |
| Direct delivery after a relay child's NACK | A relay's departure costs under 60 datagrams per child instead of 90 |

No gain: copies every 5 ms, 16-frame copies, an unlimited budget (outages 341 against 368), full answers to NACKs that crossed their frames.
On `outages` the policy misses about a fifth more than the patches did, whose copies were unbounded.

## Failure on real machines

The first version had no limit on datagrams but the server's statement. On 60 machines with up to 53% steal time it missed 5.9%, with 0.88 datagrams per
frame: a slow generator made frames late, which caused trains, which slowed it further. 69fb68a missed 0.13% there three minutes later. Oscillating delay on all server links
reproduces it, at 17 times the traffic. A leaky bucket of late audio now lowers the intensity: 2.1 times from the second second on.

That departs from the starting design, in which only a server's statement lowers it. A handset's own host can be the bottleneck, and no server knows.

That run also had 14 violations of P1. The overloaded generator handled 300 ms of emulated datagrams with one clock reading. It now reads the clock for each.

## Tests that were replaced

| Test | Why | Replacement |
|---|---|---|
| Queues at all servers do not double the traffic | It passed only because one late batch weakened repair, which was the fault | The same workload and limit with servers that say they are busy; a second test bounds the traffic without that |
| Stalls cause no copies | The policy always copies | Byte limits that a second path would exceed; the limit on lost frames is unchanged |
| Exact NACK counts | They had followed the code four times | Limits from the loss model and the uplink's rate |

## The third cause: wall clocks

On 60 quiet machines the policy still missed 0.34%, with 81 violations, where 69fb68a missed 0.022%. A log of the events before each skipped frame showed copies from
another site whose capture times were 45 ms older than those of the batch before. Sessions above 100 ms of round trip take wall clocks as evidence of an asymmetric
link. The round trip to another site was just above that, and the machines' wall clocks differed by tens of milliseconds, so those listeners lost a third of their time for repair.
The jump also looked like lateness and lowered the intensity. 69fb68a had no such correction, and one host or the simulator has one wall clock.

The correction now grows from zero with the round trip of the handset's own link above 100 ms. Simulated workloads give the servers wall clock errors of up to 40 ms.

With that, two runs missed 0.029 and 0.044% (0.026 and 0.019% of admitted bursts). Their gap logs showed two more faults:

| Fault | Change |
|---|---|
| A second parent or group used up the 6 kB budget, so a final phase had no copy | 11 kB are reserved for final phases. delay_spikes 0.018 to 0.010%; lte_trace 45 to 78 violations per run |
| One server's host was slow for 1.5 s. At the lowest intensity, seven listeners' runs of losses exceeded 200 ms | The second attempt of a gap is half a train. busy_stalls 4.1 to 3.6% of admitted bursts. After 80 instead of 130 ms: 3.0%, but 2.3 times the traffic under sustained queues |
| In a third run, 49 of 56 missed pairs lost a burst's last two or three frames. A copy to a second replica shortened their lifetime for the first too | The limit applies per path, and the end of a burst is repeated without waiting |

Not kept: holding a burst's first frame while its successor is missing (ear p99 355 to 388 ms); two-frame batches after any delay of 50 ms (LTE 1.28 to 1.25 times the bound,
for 10% more datagrams on delay_spikes).

## Session 3: each rule switched off

Simulated with 400 handsets, three seeds unless stated. The counts vary by about a fifth between executions. `runs` is `loss_runs`; `outage` has outages of 60 ms for 2% of the time, and DRX;
`stall` has hosts that stop for 40 ms; `large` has groups of 130 on the links of `outage`, whose fan-out servers pause. `hard` (4% loss in runs of five) and `delay_spikes` missed too few pairs to decide anything.
Most rules ran on `runs` and `outage`, and the doubtful ones and the rest on the models that they address.

| Rule that was switched off | Where it gains: with it → without it |
|---|---|
| Trains of probes | `runs`: 29 → 120 missed pairs, 0 → 21 violations. On `outage` they gain nothing, and cost 17% more datagrams |
| Two probes per round instead of one | `runs`: 29 → 55 |
| Six probes per round for a talker | `runs`: 29 → 78 |
| Longer trains after long runs | `runs`: 190 → 356 lost frames |
| The listener's earlier final phase | `runs`: 29 → 38 |
| A copy after each batch on a slow link | `runs`: 29 → 97 |
| Four copies of a retransmitted batch | `runs`: 29 → 40; `outage`: 193 → 221 |
| Copies after the deadline | `outage`: 1,805 → 2,184 lost frames; `runs`: 0 → 4 violations |
| The first request after at most 130 ms | `outage`: 193 → 218 |
| Uncounted answers of other parents | `outage`: 1,805 → 2,067 lost frames |
| The talker's precautionary repetitions | `outage`: 193 → 216; `runs`: 29 → 36 |
| The early pause before a held frame | `runs`: 1.6 → 3.6 long pauses per minute |
| The allowance for jitter yields to a repair | `runs`, ten seeds: 1 → 8 violations. It costs 42% more datagrams there |
| Short copies within a train | `runs`, ten seeds: 1 → 4 violations, but 89 → 76 pairs |
| A request includes the frame before its span | `runs`, ten seeds: 1 → 4 violations |
| The talker's second copy to its best path | `runs`, ten seeds: 89 → 106, which is within the noise |
| The talker's earlier final phase | `runs`, ten seeds: 89 → 99, likewise |
| The lead of a standby | `large`: 131 → 165 |
| The spare standby is asked last | `large`: 4% fewer datagrams |
| The margin for late timers | `stall`: 108 → 137 |
| Probes at the least intensity | `stall`: 0 → 4 violations |
| Fewer answers to a request that may have crossed its frames | Hosts that stop for 15% of the time: 3% fewer datagrams |
| The allowance for a growing queue | `busy_stalls`: 2,261 → 2,703 |
| The state "stalling with loss" | LTE with loss: 19 → 104 violations |
| **Six probes per request at the reduced intensity** | **Nowhere,** and they cost 2% more datagrams on stalling hosts. **Deleted** |

I expected to delete about five. The two rules of the talker are doubtful, but `loss_runs` misses 0.28% against a limit of 0.3%. Without the second copy and two other small rules it missed 0.34%.
The rules for failover, such as the activation of a standby, have scenario tests and were not switched off.

## Session 4: the violations of `delay_spikes` and `loss_runs`

Simulated with stub cryptography, on the session's first commit and one change at a time. Messages were logged for single handsets.

**`delay_spikes`.** All three traced violations were the same: a batch came late on a link that had lost nothing so far, and a run of about ten losses followed. The late batch
suggested a queue, so the first request asked for one copy, and the probes came 110 ms later. The first request now has them, unless lateness is frequent or the server is loaded.

| Model, seeds | Violations, before → after | Missed pairs | Datagrams |
|---|---|---|---|
| `delay_spikes`, 9900003 to 9900010 | 2 → 0 | 17 → 16 | No change |
| The scripted case, 16 seeds | More than ten frames lost in 7 → 0 | | |
| `busy_stalls`, 12 seeds | 1 → 1 | Identical | Identical |
| `lte_trace`, 4 seeds | 27 → 27 | 7,938 → 7,937 | No change |
| `loss_runs`, 20 seeds | 12 → 12 | Identical | Identical |
| `storm_cellular`, 3 seeds, against [session 3](link-models.md#session-3-all-changes-together) | 0 → 0 | 0.18, 0.17, 0.36% → 0.18, 0.16, 0.36% | Not compared |

The violation of `busy_stalls` (9900008, 13 frames) was not traced. Probes that name the server's latest frame, so that they also prove the loss of later batches, had one
violation in those eight seeds; they were not kept.

**`loss_runs` keeps its violations (repair-1).** It misses 0.225% over 40 seeds, against a limit of 0.3%, but has 17 violations. The first 12 all fell into the first 7 s of load.
The traced one was a handset's first run of losses, of about 40 datagrams, for which it had the ordinary train.

| While a link has lost nothing | Violations in 20 seeds (12 before) | Missed | Datagrams |
|---|---|---|---|
| Five probes instead of one after the deadline | 11 | 0.238% | +0.3% |
| A double train if it is the first attempt | 16 | 0.230% | +0.7% |
| The same on every link | 17 | 0.203% | +3.4% |
| Every attempt near the deadline is double | 4 | 0.183% | +1.8% |
| Every attempt is double above a round trip of 100 ms | 3, and 7 in 40 seeds | 0.195% | +2.3% |

I expected the train to decide, and it did not. **The last row was not kept.** It exceeded the traffic budget by a fifth for NACKs, and `busy_stalls` missed 12.1% instead of 11.3%.
An earlier version of it also changed overload seed 2000000000 so that one frame played at 425 ms, which was not traced. Three of the four violations of the fourth row had
lost requests too. No finite number of attempts outlasts every such run.

`talker_stops` missed 9 of 19,468 pairs in six seeds, without a violation. All nine were one small group's last batch at a paused talker, which makes 0.32% in that seed.
