# Running the storm on separate machines

The current figures are in `docs/full-scale.md`. This is what each run taught.

## First series: 144 hosts of 4 vCPUs

Reports: `benchmarks/results/full-scale/earlier`. Runs 1 to 5 missed 1.99, 1.99, 0.64, 0.32 and 0.11% of the bursts, and the power-loss run 0.08%.

| Run | Observation | Action |
|---|---|---|
| 1 | Before the site was cut off, 88% of the misses were on 3 of 60 generator hosts. The isolation raised the packet rate by 66% | Fewer route notices; paced registrar hints |
| 2 | More hosts did not help: several had 40 to 60% steal time. Starved servers kept their talkers | Rules for slow parents (loss-repair.md); choose hosts by the steal time of earlier runs, since a CPU test beforehand predicted nothing |
| 3, 4 | The site's *return* was worse than its loss: 4.4 to 4.7 million packets in one second against 1.4 | No notices when servers only return |
| 5 | 2.8 million at the return. Nine tenths of the misses belong to the isolation | None yet |

Runs differ in hosts as well as in code, so the fall from 1.99% to 0.08% cannot be divided between the two.

## Open after the first series

The first three were fixed later (overload.md, control-plane-scale.md); the last is in floor-control.md.

- **Load during a partition.** The packet rate stays 20% higher for the whole isolation and peaks at both ends. The simulator,
  which has unlimited CPU, shows much smaller peaks. Probably late acknowledgements make talkers send through several replicas,
  which adds to the overload. Not confirmed; counting messages by kind on real servers is the next step.
- **Late frames after a mass reconnection.** A delayed or retransmitted handshake gives a wide clock interval, whose midpoint is then
  wrong by up to 180 ms. P1 uses the interval's safe end and holds; the 400 ms deadline uses the midpoint. A fixed cap on the
  tolerated uncertainty would cost slow links their repair time.
- **Entry servers at 1,000 servers.** Each subscribes to all three replicas. Subscribing only to the nearest replica, or to a
  fan-out server once the group is known to be large, would divide that load. Not built.
- **One grant took 8.0 s** in one `storm_small` run whose controller was down for 8 s. Its history was not kept. It did not recur.

## Second series: 252 hosts of 3 vCPUs

The reports of these four runs were lost; the figures are from notes.

| Commit, workload, seed | Valid | P3, P4 | Missed | Grant, ear p99 | Remark |
|---|---|---|---|---|---|
| 187378c, storm, 3 | No | 26, 29 | 0.315% | 216, 407 | All hosts, one with 52% steal |
| 187378c, storm, 4 | No | 171, 325 | 0.44% | 210, 406 | That host was included again by mistake |
| 187378c, storm, 5 | Yes | 0, 10 | 0.033% | 200, 407 | The gaps led to the follow-up round (playout.md) |
| bed4034, 1,000 servers, 3 | No | 21, 44 | 1.06% | | The isolation command failed on a closed idle connection |

## Third series: 250 hosts of 3 vCPUs

A quarter of the storm on 60 hosts, at 3e6eb3a, had one gap of 240 ms and led to the changes in loss-repair.md. A 25 s run without faults
on all hosts then ranked them by steal (no violation, 0.089% missed). Four attempts ended in their set-up, because files or commands reached
hosts after the start time: that ranking run once, `restart_all` once, and `storm` twice (seed 4 at b74d454, seed 3 at 810addf). They have no
result and cost about 140 core-hours. Send the overlay as one archive, and finish copying before choosing the start time.

| Run | Observation | Action |
|---|---|---|
| 1 | Two single listeners paused for 290 ms, both around the drain. 78 simulated runs with 20 ring changes each gave 3 such gaps. In one, the server's repair budget was used up, so the listener got one copy per round. Another was a burst of 21 losses | A reserve for isolated losses; a follow-up round of 6 copies instead of 2. Not measured alone |
| 2, 3 | Gaps recurred in the same groups, and one server host had 30 to 42% steal in both runs. Such a server is usually fast, so every new talker used it. Its queue also put talkers into congestion mode, which delays their failover | A server reports its own late timers, and talkers rank it as slow. In a simulation with stalls of mean 15, 30 and 60 ms: 44 of 4,950 pairs missed before, none after |
| 5 | Another server host had 42% steal. 2 gaps, against 31 and 84 violations in runs 2 and 3 | None. One run does not prove the gain |
| 4 | Two incident listeners lost over 1 s. Their frames were already late before the isolation, so their fan-out server was probably starved while their standby was cut off | None. Listeners do not leave a stalling fan-out server, which under general overload might only move the load |
| 30 pinned cores | Collapse from the first seconds, with the servers at half of their cores. We suspected the event loop under `GOMAXPROCS=1`. A tenth of the load on loopback, one core per server, had no violation and used 0.96 cores (1.06 unpinned) | None; the tunnel is the remaining suspect. No budget was left for 60 pinned hosts |
| 1,000 servers | 13,806 incident listeners lost the same two frames when the controller was killed | None. Single-frame batches in large incidents would gain 20 ms and double the datagrams |

Two local runs played a frame 400.2 and 406 ms after capture. The 406 ms frame was the first after a 130 ms stall of the generator, chosen when its
estimated age was below 385 ms. The estimate was thus wrong by 21 ms, which jitter and a deferred refresh on two sessions permit. For 385 ms after a
stall the limit is now 370 ms. A frame that a repair delivers at the deadline keeps the 15 ms margin.

Beside c0c632f, `join_surge.1s` was invalid once in three runs for each commit, both times on a contended host (21% and 100% of 199 pairs missed, old and new).

The series cost about 700 core-hours.

## Figures of the third series

These describe the first media path, without recording, alarms or admission control, and an earlier checker.
Reports: `benchmarks/results/full-scale/third-series`.

Every run met the target for missed bursts, and five of six met those for delay.
**No run was free of violations of the audio promises P3 and P4.** P1, P2 and P5 held in all of these runs.

### Method

Each host was a virtual machine with 3 vCPUs and 12 GiB: 108 for servers and 101 or 102 for handsets. Delay and loss were
emulated in the programs. Packets also crossed a user-space tunnel, which added about 2 ms per round trip and used more
CPU than the servers. Processors differed between hosts, and other tenants took CPU time from them (steal). The hosts were the
210 of 250 with the least steal in earlier runs. Their clocks agreed within 12 to 26 ms, which the checker tolerates.

### Results

All six runs are valid. Times are in ms.

| Run | Commit, seed | Worst host's steal | P3, P4 violations | Missed bursts | Press to grant p99 | Press to ear p99 | Busiest server over the mean |
|---|---|---|---|---|---|---|---|
| Target | | | 0, 0 | 0.1%, aiming for 0.01% | 200 | 400 | 3 |
| 1 | `b74d454`, 3 | 25% | 0, **2** | 0.018% | 192 | 378 | 1.9 |
| 2 | `425486e`, 3 | 42% | **19, 12** | 0.061% | **213** | **400.2** | 1.9 |
| 3 | `425486e`, 4 | 30% | 0, **84** | 0.047% | 196 | 381 | 1.9 |
| 4 | `425486e`, 5 | 28% | **2**, 0 | 0.032% | 196 | 389 | 2.0 |
| Power loss | `425486e`, 3 | 27% | 0, **1** | 0.028% | 195 | 381 | 1.9 |
| 5 | `810addf`, 4 | 42% | 0, **2** | 0.024% | 195 | 380 | 1.9 |

A run has 1.3 million (listener, burst) pairs. A P4 violation here is one listener's gap of 201 to 343 ms during an addition or a drain.
A P3 violation is a listener who lost 1.0 to 1.9 s while a site was cut off. The power-loss run also cut the power of two server hosts
for 4 s at 90 s, and destroyed two at 114 s.

The bottleneck is a server whose host stalls. The gaps of runs 2 and 3 recur in the same groups, and 83 of the 84 in run 3 begin
within 0.2 s. Only in run 5 did talkers [avoid such a server](../docs/media.md#choosing-paths). Up to 0.014% of the pairs lost only the end of
a burst, which happens when the workload kills a talking relay. Join-to-audio p99 was 365 to 461 ms; the target is 350 ms.

### Cost and other sizes

| Workload | Target | Result |
|---|---|---|
| `storm`, runs 1 to 5 | 100 MB per server | At most 63 MB |
| The same, with 40,000 idle handsets | 2% of a core per server | 1.70 to **2.05%** |
| The same, under load | 30 server cores | 27.5 to 28.6 cores of process CPU time, spread over 324 vCPUs |
| `storm_60_servers`, pinned to 30 cores on 30 hosts | The load on 30 cores, with the promises kept | **Collapsed**: 71% missed bursts, an invalid run. The servers used 14.4 cores, and each host's tunnel carried 43,000 packets/s |
| A tenth of the load on 3 servers, pinned to 3 cores of one host, without a tunnel | The same, scaled | No violation, 0.019% missed bursts, 0.96 cores used; 40 s with a site cut off |
| `restart_all` | All handsets back within 60 s | 8 s. **Four listeners** lost 1.0 to 2.2 s of a burst between 5 and 11 s after the restart |

The load therefore needs less than 30 cores of CPU time, and about 10 if it is concentrated on few servers as in the tenth. A whole
storm on 30 cores is **not shown**. The tunnel is the probable limit of the pinned run, since its servers used only half of their cores.

### Ten times the scale

| | Simulated, without frames | Real processes |
|---|---|---|
| Workload | `control_plane_10x` | `storm_1000_servers`, on 120 server and 105 generator hosts |
| Size | 1,000 servers, 5 sites, 400,000 handsets, 60,000 groups, 8,000 requests/s | 1,000 servers, 5 sites, 40,000 handsets, 800 requests/s, 2.8 million listener-frames/s |
| Incident | 20,000 members in 10 s | The same |
| Violations | None | **12 of P3, 55 of P4** |
| Missed bursts | | **1.8%**: 0.10% in standing groups, 7.5% in the incident |
| Press to grant p99 | 170 ms | 194 ms |
| Busiest server over the mean | 2.5 | **4.2** |
| Server cost | 2,600 packets/s each | 48 cores; at most 69 MB each; the incident's controller used 9% of a core |

```sh
ringtalk sim --no-frames --parallel-sites --stub-cryptography --workload workloads/control_plane_10x.json   # 17 minutes, 46 GB
```

The incident's audio breaks first. Four bursts account for 98% of its misses: in each, thousands of listeners lost a few frames at the
same moment, during the join surge, a drain, the controller's crash or the isolation. A frame crosses up to four servers and relays, which
leaves almost no time to repair a delay near the talker. In the simulation, where nodes have unlimited CPU, one server handled 52,000 packets
in its busiest second, 20 times the mean.

## Fourth series: the rebuilt media path, recording, alarms and admission

| | Target | Seed 3 | Seed 4 | Seed 5 | Seed 3, patched |
|---|---|---|---|---|---|
| Commit | | `e5541dd` | `e5541dd` | `e5541dd` | `e1bef24` and one line |
| Valid | | Yes | Yes | **No**: generator lag p99 53, limit 50 | Yes |
| Violations of P2, P3, P4, P8 | None | **4, 47, 22, 7** | **51, 267, 20, 16** | **2, 54, 33, 4** | 0, **34, 17**, 0 |
| Missed bursts | 0.1% | **6.4%** | **14.4%** | **9.2%** | 0.048% |
| Of those granted, without killed talkers | 0.01% | **0.36%** | **0.95%** | **0.45%** | **0.043%** |
| Presses refused as `overloaded` | | 420 | 979 | 600 | 0 |
| Press to grant p99 | 200 | **276** | **365** | **302** | 193 |
| Press to ear p99 | 400 | **463** | **550** | **487** | 387 |
| Join to audio p99 | 350 | **452** | **455** | **441** | **406** |
| Alarm p99 | 2,000 at most | 256 | 270 | 185 | 139 |
| Server cores | 30 | **48** | **50** | **49** | **39** |
| Idle CPU per server | 2% | **2.5%** | **2.2%** | **2.2%** | **2.3%** |
| Largest server RSS | 100 MB | **120** | **123** | **117** | **121** |
| Busiest server over the mean | 3 | 2.2 | 2.1 | 2.0 | 2.0 |
| Worst host's steal time | | 26% | 35% | 47% | 31% |

Reports: `benchmarks/results/full-scale/fourth-series`. The series cost about 350 core-hours. Every set-up succeeded, with 74 to 88 s of lead.
Seed 4 is the only run with instruments: eight metrics scrapes of one server per host, and an 8 s CPU profile of five servers.

### Lookups that ask every server

In all three runs at `e5541dd` the servers' packet rate was steady at 1.4 million per second, climbed from about 52 s, and stayed at 2 million or more. The
handsets' rate did not change. Sessions per server rose from 1,050 to 1,490. Profiles of two servers at 70 s had nearly a fifth of their CPU time in recording lookups, although no handset
fetches anything in this workload. Nearly all `overloaded` refusals came after that rise, most of them when the site was cut off or returned.

| Guess | Test | Result |
|---|---|---|
| The bursts of killed talkers | Counted them in the history of seed 3 | 23 bursts in groups of at most 41: too few |
| A partial answer makes handsets poll again | Logged each broadcast in a simulation with 30 servers and 1,500 handsets | None of the 230 was partial. All concerned ten bursts that had ended, were incomplete and were over 30 s old |
| Ranges that moved, since 52 s is the addition plus 30 s | Printed those bursts | They precede the addition. The time was a coincidence |
| Holds without a frame | Looked up five of them in the history | Each was a queued press that was cancelled just as it was granted |

Such a handset never learns that it held the floor, so it uploads nothing and the burst never becomes final. Every member keeps polling it,
and after `relocationAge` each poll asks all servers. The limit of 16 broadcasts bounds their concurrency, not their rate. With 30 servers the cost is a tenth, and went unnoticed.

The patched run added `&& (info.PresentFrameCount > 0 || info.StartedAtMs == 0)` to `isOldAndIncomplete` in `recording/lookup.go`. That alone took the
simulation from 230 broadcasts to none. At full scale the rate stayed at 1.4 million; that run also has the commits up to `e1bef24`, and three generator hosts fewer.
The patch does not end the polling, nor the broadcasts for a killed talker's burst.

### Open

- **Gaps of single listeners.** Of the 53 gaps above 10 frames in the patched run, 44 are multiples of four frames. They are spread over
  the generator hosts, and start 2 s into the load. We guessed that the repair schedule sends too few packets to outlast a long loss burst. Eight simulations without faults
  (9 servers, 277,000 pairs) had no such gap, which does not support that. `55c51d0` changed repair after these runs.
- **Memory.** The mean RSS grew steadily from 71 to about 95 MB in 110 s, against 50 to 52 MB before. No run was long enough to show where it ends.
- **Audit archive.** Servers logged `cannot write the audit archive` (too many pending requests) 23 to 53 times per run. The lines that we read date from the creation of the 6,000 groups.

### A fault of the generator

A grant and its pre-emption within one loop iteration were recorded 2 to 3 µs out of order, and `merge` refused the history. Two records of seed 3 and one of seed 4
were moved to their grant's time before merging. `bccebcc` fixed the recorder.

## Fifth series: one repair policy, removal stamps and admission by streams

Reports: `benchmarks/results/full-scale/fifth-series`. The series cost about 730 core-hours. These runs came before those of the next two sections:

| Workload | Code | Missed | Violations |
|---|---|---|---|
| Quarter | 69fb68a | 0.134%; 1.13% (invalid); 0.022% | 25; not noted; 3 |
| Quarter | e83e423 with the two patches | 0.158% | 147 |
| Quarter | The first repair policy, on noisy hosts | 5.9 and 1.14% (both invalid) | See [repair-policy](repair-policy.md) |
| Quarter | With its traffic limit | 0.34 and 0.376% | 81 and 106 |
| Quarter | With the wall clock fix, on the hosts of 69fb68a's 0.022% | 0.029, 0.044 and 0.022% | 0, 7 and 0 |
| Quarter, all pages | The generator panicked | | |
| Full | The first admission budget | 24.4%: see [admission-budget](admission-budget.md) | 45 |

A second run with pages has no result, because a generator host was lost.

Open:

- Four in five misses of the full storm are frames in the middle of a burst. The simulator does not reproduce their rate.
- Seed 21 of the quarter and seed 5 of the full storm, the two worst runs, also had the highest generator lag of their kind. That is a
  correlation only. Both are of 71ede40, so a regression since f4c951b is not excluded.
- Handsets need a fifth more CPU than at 69fb68a, which a starved generator host feels first.

### Fifth series, full size

A run has 1.3 million (listener, burst) pairs and about 1,000 alarms. The cellular run has the links and the catch-up of
`storm_cellular.json`, and 500 members of the busiest group stall together for 3 s. Seed 5 ran at commit `71ede40`, and the
others at `f4c951b` with the admission change of `c4ea6f5`.

| | Target | Seed 3 | Seed 4 | Seed 5 | Cellular, seed 3 |
|---|---|---|---|---|---|
| Generator lag p99; a run is valid up to 50 | | 24 | 21 | **90** | 38 |
| Violations of P2, P3, P4 | None | **1, 24, 88** | 0, **13, 10** | 0, **7, 68** | 0, **201, 78** |
| Missed bursts | | 0.075% | 0.064% | 0.23% | 0.56% |
| Admitted bursts missed | 0.01% | **0.063%** | **0.056%** | **0.22%** | 0.50% |
| Missed outside the stall | 0.2% | | | | **0.34%** |
| Pairs not recovered; catch-up p99 | 0; 2,000 | | | | 0; 1,947 |
| Presses refused as `overloaded` | | 0 | 0 | 0 | 1 |
| Press to grant p99 | 200 | **212** | **203** | **216** | 284 |
| Press to ear p99 | 400 | **403** | 388 | **404** | 458 |
| Join to audio p99 | 350 | **462** | **430** | **476** | 454 |
| Alarm p99 | 2,000 at most | 149 | 135 | 209 | 241 |
| Server cores | 30 | 30.0 | 29.7 | 29.9 | 30.7 |
| Idle CPU per server | 2% | **2.05%** | 1.92% | **2.05%** | 1.85% |
| Largest server RSS | 100 MB | **149** | **161** | **181** | **139** |
| Busiest server over the mean | 3 | 2.1 | 1.9 | 2.0 | 2.0 |
| Worst host's steal time | | 50% | 48% | 47% | 40% |

The P2 violation is one `no_quorum` just after the site was cut off. Nearly all others are audio gaps or losses above 200 ms. Their cause is not known.

`restart_all.json` kills all 300 servers for 5 s. Its one run is invalid: the generators fell 4 s behind while their handsets reconnected.
Grants were back to their normal rate about 10 s after the restart. It had **2,509 violations of P3, 352 of P5 and 15 late alarms**, the latest after 34 s.

### Fifth series, a quarter

`workloads/storm_quarter.json` has 75 servers and 10,000 handsets. Each seed ran on its own 60 machines, once at `71ede40` and once
at the first release, which does not record and has its own checker. All six runs are valid.

| | Seed 21 | Seed 22 | Seed 23 |
|---|---|---|---|
| Admitted bursts missed (target 0.01%) | **0.19%** | 0.006% | **0.055%** |
| Missed bursts; first release | **0.19%**; 0.035% | 0.030%; 0.067% | 0.066%; 0.070% |
| Violations of P3 and P4; first release | **4**; 2 | 0; 1 | **1**; 2 |
| Press to ear p99; first release | 414; 409 | 404; 407 | 452; 415 |
| Server CPU per listener-frame in µs; first release | 12.4; 10.7 | 13.6; 10.8 | 13.4; 10.9 |

**The same 90 server cores do not carry this workload when every handset is a [page](../docs/browser.md#cost-and-capacity).** One run, invalid
with a generator lag of 60, refused 37% of the presses and missed 19% of the admitted bursts. It had 21,287 violations, 21 of them of P8,
and used 62 µs per listener-frame.

## Sixth series: after the changes for contended hosts

The figures are in `docs/full-scale.md`; [noisy-hosts](noisy-hosts.md) has the changes. The full storm ran once, without a violation. Its
generators lagged less than in the fifth series (p99 8 against 21 to 90 ms), so quieter hosts may explain part of the gain.

- Its three `overloaded` presses are 157 of the 358 missed pairs. The largest came just after the site returned; the cause was not traced.
- Most other misses are a burst's last frames. In the quarter, one such burst of seed 21 is missed by both releases in every run.
- Two more quarter pairs, seeds 22 and 23, ran and were lost: their histories exceeded a size limit for copying, and we deleted them unchecked.

## Simulator seeds in the first series

100,080 seeds at `30738cc`: 17 failed. 99,000 other seeds at `166a693`: 9 failed, and one more in a batch that had not finished.

| Seeds at `166a693` | Failure |
|---|---|
| 1281359, 1350772, 1440780, 2281188, 2521282, 2711809 | A listener of an incident missed the first 1.2 to 2.9 s of a burst |
| 2241950 | A degraded handset link cost 1.14 s |
| 2640955 | A lease expired with a majority reachable |
| 1520586, 1832169 | No progress after the faults: a listener played nothing; a server did not become ready |

In 1281359 and 1350772 the servers that a handset knew were drained while it was paused or cut off. In 1440780 a cut-off replica
answered `no_such_group`, and the handset was still in its 5 s backoff when the partition ended. The others were not analysed.

## Moved from docs/full-scale.md

One simulation at `ebc35d6` (`--parallel-sites --stub-cryptography --seed 51`) had one violation: a listener lost 13 frames without a failure.
It refused 6 of 97,530 presses as `overloaded`.

**A quarter**

`workloads/storm_quarter.json` has 75 servers and 10,000 handsets. Each column is seed 21 on its own 60 machines, once at that commit and once
at the first release, which does not record and has its own checker. All four runs are valid, and none had a violation.

| | `e90f692` | `103ad2d` |
|---|---|---|
| Admitted bursts missed (target 0.01%) | 0.0008% | 0.0012% |
| Missed bursts; first release | 0.0044%; 0.019% | 0.0049%; 0.018% |
| Press to grant p99; first release | 197; 198 | 197; 190 |
| Press to ear p99; first release | 392; 390 | 390; 384 |
| Server CPU per listener-frame in µs; first release | 14.7; 12.0 | 14.9; 11.7 |

## Session 4: is the storm worse than at the release?

The question for separate machines: session 3's run of `storm.json` had too few hosts, and its isolation tripled the packets. Does today's code do worse than
`dcdc0b6` on hosts of the earlier size, and in which phase? One machine cannot carry even `storm_quarter.json`, so both versions run it alternately on the same 60 hosts.

There were 30 generator hosts of four vCPUs and 30 server hosts of three, and seed 21. **All runs are invalid**, because other tenants took over half of the time of a few generator hosts.
A first attempt had one generator loop per host. Four hosts then played almost nothing, so we stopped it and used `--loops 3`. All of it cost 61 core-hours.

| In order | b532a367 | `dcdc0b6` | b532a367 | `dcdc0b6` |
|---|---|---|---|---|
| Generator lag p99, ms | 239 | 256 | 129 | 392 |
| Missed | 6.4% | 5.3% | 2.9% | 8.4% |
| Missed by the worst generator host's listeners | 78% | 71% | 21% | 89% |
| Violations, none of P1 | 5,625 | 3,778 | 1,433 | 6,240 |
| µs per listener-frame | 19.2 | 17.3 | 19.0 | 19.2 |
| Datagrams per second of a generator host before the isolation, and during it | 3,800; **8,300** | 3,100; 4,400 | 3,200; **9,100** | 4,300; 5,600 |
| Groups in handoff, at most | **21%** | 10% | **27%** | 10% |

The misses follow the generators' lag, not the version. **The isolation is a regression**: it makes the handsets send twice as much as at the release.

## Session 4: the audit's runs

Two questions need separate machines. Does `storm.json` keep its promises at 4748f21e, on hosts of the size that once carried it? And does the cheaper return of a site
([mass-return](mass-return.md)) change `target.json`, which one machine cannot run?

Both runs are invalid, and [docs/full-scale.md](../docs/full-scale.md) has their figures. The storm cost 111 core-hours and the target 57.
`target_small.json` does not pass, so the audit did not require the target's run; we made it for [the time breakdown](time-breakdown.md#session-4).

The storm's refusals were traced afterwards. One server host lost 2.1 of its three cores to other tenants from 82 s on, and dropped 19,144 datagrams. Its ranges hold 2.9% of the groups, but had
155 of the 202 `no_quorum` and 39 of the 54 ended holds; one group had no holder for 20 s. Of those refusals, 62 followed the healing. We infer that the isolated voters were suspended, so that
the starved one stayed in every quorum, which is this round's price for tolerating a reboot. The simulator reproduces that (stall-1: 32 of 80 presses, none with durable markers), and the
42 refusals during elections (stall-2). It does not reproduce 12 refusals before the isolation. The ten worst generator hosts had a part in 16% of the pairs and 55% of the misses.
The median generator host's listeners still missed 2.8%, or 1.25% without the refusals.
