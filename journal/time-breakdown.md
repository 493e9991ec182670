# Where the time goes

Session 3. The question for separate machines: where does the time of `target.json` go at full size (70,000 handsets, half of them pages,
72 servers on 24 hosts), and what breaks first? One machine has a fifteenth of the cores that its servers and handsets need.

## Method

`bench host` ran on virtual machines of eight vCPUs (AMD EPYC, shared with other tenants): 24 with three servers each, and 30 or 36 with the handsets.
Packets cross a user-space tunnel on the same vCPUs. Each host sampled `/proc/stat`, `/proc/diskstats`, its interfaces and each process's `stat` and `schedstat` once per second.
Six servers gave CPU profiles, and a temporary patch counted the datagrams by kind. Each row is one run.

## Before the speed work

Commit 4f858a84, seed 5. **78% of the pairs were missed**, 96% of them through presses refused as `overloaded`. There were 153 violations of P2, 11,050 of P3, 2,231 of P4 and
31 of P8, and none of P1. The run is invalid by a small margin: the generators' lag was 52 ms at p99 and 521 ms once, against 50 and 400.

The job is paced by its users, so its phases are the events that all machines must finish. Host times are mean cores of a server host's eight, up to the 90%.
*Compute* is the servers' user time. *Send* is their system time, the tunnel and soft interrupts. *Stolen* went to other tenants. About half a core is in no counter.

| Phase | Limit | 50% | 90% | Last | Compute | Send | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| 70,000 handsets connect (36 generator hosts) | 20 s, the ramp | 31 s | 36 s | 41 s | 1.3 | 1.3 | 0.03 | 1.7 | 3.4 | Not traced. They are not the hosts with the most steal |
| Idle, all connected | No work | | | | 0.85 | 1.0 | 0.02 | 1.05 | 4.7 | Pages were moving to their groups' servers |
| Steady talk, 0.75 of 1.3 million listener-frames per second | | | | | 1.3 | 1.4 | 0.07 | 1.2 | 3.6 | |
| A site is lost | | | | | 2.25 | 1.7 | 0.09 | 0.5 | 3.0 | |
| 23,300 handsets return | 1.3 s | 2.5 s | 7.0 s | 25 s; p99 14.5 s | 2.2 | 1.7 | 0.09 | 0.9 | 2.6 | Waiting: UDP handsets for the handshake rate, pages for a gateway that accepts them |
| A server drains | | | | 37 s | 1.5 | 1.5 | 0.06 | 1.0 | 3.5 | Not traced |

| Request | Limit | p50 | p99 |
|---|---|---|---|
| Press to grant | 116 ms | 179 ms | 1,112 ms |
| Press to ear | 217 ms | 382 ms | 1,048 ms |
| Release to grant | 187 ms | 598 ms | 2,742 ms |
| Capture to playout | 101 ms | 262 ms | 336 ms |
| Server CPU time per listener-frame | 2.5 µs | 93 µs in the whole run, 60 in steady talk | |

A handset's link takes 43 ms each way (33 and half of the jitter), and one between sites 15. A grant needs a round trip to the controller and one between sites. A frame needs two
links and one site hop. A turnover needs the last frame's trip and a round trip. The return's limit is its handshakes on all 192 cores: 6.5 ms for each of a page's two
connections, and 0.6 ms for each of a UDP handset's six sessions. A frame's limit is one datagram of about 10 µs, on these hosts, for four frames.

### The machines are busy, although they look idle

Our first guess was that admission refused too early, since every host had three idle cores. Two runs refuted that.

| Run | Listener-frames per second in steady talk | Result |
|---|---|---|
| 4f858a84 | 0.75 million | 78% missed |
| One gateway without room no longer refuses a burst | 0.8 million | 81% missed, on worse hosts (generator lag 245 ms at p99) |
| No admission at all, and no steering | 1.05 million played; about 1.5 million sent | The tunnels dropped 2 to 10% of the packets, and repairs added more. The checker did not finish in ten minutes |

A host's tunnel drops packets from about 50,000 sent per second, and a thread that wakes often finds its vCPU taken: the servers waited 1.6 cores' worth in run queues while 3.6 were idle.
So the cure is less work per frame, and above all fewer datagrams. Without admission a server had these, per second, for 21,000 listener-frames:

| Peer | Received | Sent | Of which |
|---|---|---|---|
| Pages | 6,600 | 6,300 | An acknowledgement for each datagram. Batches of three would need 3,500 |
| Other servers | 8,000 | 8,600 | Frames 34%, repair requests and probes 20%, subscriptions 13%, Raft 9% |
| UDP handsets | 3,900 | 7,400 | Frames 42%, repair requests and probes 25%, subscriptions 14% |
| The same, idle | 2,500 | 1,900 | |

With 72 servers, a gateway has about one page of a small group. So nearly each datagram to a page also costs one between servers, which the nine servers of `pages.json` hide.

## After the first changes

The pages acknowledge only overdue batches and run on their own loop ([browser-gateway](browser-gateway.md)). Three further changes concern large rings. None was measured by itself on the cluster.

| Change | Reason |
|---|---|
| A gateway steers one page per second, not one in 25 | A move costs 6.5 ms and saves about 16 µs per second. Idle hosts used 1.23 cores while the pages moved, and 0.79 without steering |
| Pages leave a gateway whose load exceeds the ring's median, instead of a fixed limit | No gateway took pages once the median exceeded 0.5 |
| Gateways block a burst only if most of it lacks room | A group of 30 pages touches up to 30 servers |

| Run | Server cores per host in steady talk | Listener-frames per second | Missed |
|---|---|---|---|
| The first 30 s, without admission | 2.0 (before: 3.1, and saturated) | 1.4 million, all that was offered | 4.6%. Over half of those had their listener or talker on three generator hosts that stalled |
| The whole target | 1.8 | 1.3 million | **62%**, 86% of them by `overloaded`. Invalid: generator lag 105 ms at p99 |

### What stands in the way

- **The surge needs about twice what these hosts carry.** They carry 1.4 million listener-frames per second at 33 µs each, and 800 presses per second ask for about 3 million (scaled from the pairs).
- **A site's return saturates the surviving servers for about 6 s.** Played frames fall from 680,000 to 115,000 per second, and 630 presses get `no_quorum`. Hosts then have 1.3 to 1.6 idle cores and 7 to 10
  threads in their run queues. The servers' loops spend a fifth of their time on the layouts of their 2,900 streams, each of which is updated about seven times (estimated from the profile), and the rest is flat: subscriptions, handshakes, allocation.
  Frames wait behind that work, because timers and the queue between servers have no priorities. The handshakes of the returning handsets are about half of the 365 extra core-seconds.
- **The generators stall too**, so no run on these hosts was valid.

The profiles also showed a stall of our own making. Every stream's update was due on the same two-second boundary, to save wake-ups, which took a gateway 27 ms in steady talk and 50 ms
in the surge. A wake-up now updates at most 100 silent streams, and the others follow in rounds 4 ms apart.

### Tried without a clear gain

A shorter workload has the site's loss, its return and the surge in 40 s. One run each, on the same hosts; the generators' lag (1,128, 239 and 3,122 ms at p99) explains more than the variants do.

| Variant | `no_quorum` | Missed |
|---|---|---|
| Unchanged | 342 | 86% |
| Each event loop at nice -9 | 178 | 85% |
| Also only as many send workers as the load needs | 427 | 85% |

One datagram per 20 ms to each other server saved 3% of them, since an unsaturated server sends each peer only 69 per second. That comparison had half of the groups: our script
let the next run create its groups on the previous run's servers.

## The largest ring

`largest_ring_connection.json` at f0f9a835, on 25 server hosts of eight vCPUs (before: six) and 25 generator hosts of four. One run; the checker did not finish in ten minutes.

| Phase | Limit | 50% | 90% | Last | Compute | Send | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| 400,000 handsets connect (25 generator hosts) | 20 s, the ramp | 86 s | 97 s | 154 s | 2.7 | 1.9 | 0.2 | 0.6 | 1.9 | Not traced; 99% were registered after 100 s |
| All restart (handsets) | 7 s | 38 s | 79 s | 97.6% within 120 s | 3.4 | 2.1 | 0.05 | 1.1 | 0.9 | Three generator hosts with the most steal started their handsets late |

The limit is six handshakes of 0.6 ms for each handset, on 200 cores. **The restart was not "at once":** even the fastest generator host needed 77 s to start its handsets again, and a handset
was connected 0.8 s after its own start at the median, and 8.2 s at p99. Earlier runs were not checked for that. At most 48 of the 12,000 replicas reported no majority at one time (before: 230).

## The storm

The question for separate machines: does `storm.json` (300 servers, 40,000 UDP handsets) still keep its promises after this round's changes, and where does its time go?

**The run does not answer it.** It used 48 server hosts of six vCPUs and 48 generator hosts of four, under half of the earlier series' machines, to save budget. The generators lagged by 2.6 s at p99, and 26% were missed.
That was our mistake: take the earlier sizes. The code was ba99770e with the paced stream updates.

| Phase | Compute | Send | Disk | Stolen | Idle, of 6 | Datagrams sent per host and second | Frames lost inside bursts, on six generators |
|---|---|---|---|---|---|---|---|
| Steady talk, 2.0 million listener-frames per second | 0.4 | 1.1 | 0.14 | 1.2 | 2.7 | 31,000 | 0.03 to 0.07% |
| Ten servers are added | 0.5 | 1.3 | 0.17 | 1.1 | 2.4 | 40,000 | 0.1 to 0.3% |
| A site is cut off, and the 5 s after | 1.1 | 1.7 | 0.14 | 0.8 | 1.8 | 72,000; at most 103,000 | 6 to 26% |

A listener-frame cost 25 µs over the run, against a limit of 2.5. **The isolation tripled the datagrams**, the tunnels then dropped up to 14% of them, and the rate stayed doubled for 10 s after the healing.
We did not separate the isolation's own traffic from the repairs of those drops. A simulated isolation of 30 servers has 0.56 datagrams per listener-frame at dcdc0b6 and 0.59 now, and misses nothing.
The checker took seven minutes for this history, nearly half of that in `findCauses`, which scans every relay's departure for each gap.

## The target at the session's end

Commit 15e563a3, on hosts with more steal time than the second run's (1.2 against 0.8 cores in steady talk). **72% were missed**, and the run is invalid (generator lag 191 ms at p99).

| Phase | Limit | 50% | 90% | Last | Compute | Send | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|
| 70,000 handsets connect (30 generator hosts) | 20 s | 34 s | 37 s | 40 s | 1.1 | 1.05 | 0.18 | 1.0 | 4.35 |
| Steady talk, 1.2 million listener-frames per second | | | | | 1.3 | 1.6 | 0.09 | 1.2 | 3.4 |
| 23,300 handsets return | 1.3 s | 1.9 s | 5.5 s | 22 s; p99 9.8 s | 2.6 | 1.95 | 0.10 | 0.8 | 2.1 |

Press to grant took 209 ms at p50 and 1,265 at p99, press to ear 400 and 1,454, and a listener-frame 67 µs. Two thirds of the last tenth to return were UDP handsets, which wait for the handshake rate.

That run was worse than the second, so we asked whether the later changes had cost anything. Four runs of the first 30 s without admission followed each other on one set of hosts.
They show no regression. They do not measure the gains well: all are invalid, and two or three generator hosts stalled so much that they missed most bursts.

| Code | Steal, cores | Missed | The median generator host's listeners | Page to page | µs per listener-frame |
|---|---|---|---|---|---|
| c280953a | 0.9 | 9.6% | 4.5% | 1.2% | 36 |
| Pages stay on a stalling gateway | 1.1 | 14% | 5.4% | 1.9% | 40 |
| All streams update in one wake-up | 1.5 | 13% | 8.0% | 5.3% | 40 |
| The second run's | 1.5 | 24% | 10% | 5.5% | 53 |

The runs of this entry cost 475 core-hours.

## Session 4: the datagrams of a site's isolation

The question: why did the isolation in [the storm](#the-storm) triple the datagrams, and is that new? A temporary patch counted the simulator's datagrams by their first message. Each row is one seed
with an isolation of 10 s.

**Two causes are new. The first is the suspension of failed voters.** After 7.5 s every range makes the isolated voter a learner, and it promotes it again after the healing. That is four configurations per range,
and each server pushed each one's descriptor to four neighbors. The cost per server grows with the ring, so the earlier comparison on 30 servers missed it.

| 300 servers, 300 handsets; between servers, from 7 s after the cut | Datagrams | Of which gossip | Busiest second |
|---|---|---|---|
| dcdc0b6 | 805,000 | 202,000 | 136,000 |
| Before | 1,603,000 | 865,000 | 345,000 |
| **Changes of roles wait 200 ms per server, and go to two neighbors** | 1,231,000 | 485,000 | 230,000 |

The idle ring sends 22,000 per second, and the second of the cut 192,000 in all three, half of them probes. The remaining excess is 1,400 datagrams per server, about a quarter of one second of the storm.
The first 32 changes of roles per second are pushed as before, so a small ring and a single handoff are unchanged. Not publishing joint configurations was rejected without a run, since recoveries read
the published index. The return of the leaders is still pushed at once, because the overlay cannot tell it from an election.

With handsets, the busiest second against the mean of the three before the cut, while the load still rose:

| Workload | dcdc0b6 | This round | Missed pairs |
|---|---|---|---|
| 75 servers, 2,500 handsets; before the change | 2.1 times | 2.7 times | 0; 2 |
| 36 servers, 1,800 handsets, links of 5,000 packets/s that drop the rest | 1.8 | 2.3 | 31%; 21%, mostly refusals |
| The same without the limit, with stalls of 15 ms for 15% of the time | 1.9 | 2.2 | 3; 13, which led to [another fix](lateness-and-loss.md#session-4-short-lateness) |

The datagrams to and from handsets rise by at most two thirds in either version, for about two seconds: repairs while talkers move, the hints of registrars, and subscriptions. In no simulated run did the
rate stay high for over 5 s after the healing.

**The second cause is the fallback queries, and these runs missed it**, because `sim --workload` creates no fallback groups. `storm_quarter.json` on 60 hosts showed it: from 3 to 5 s after the cut, the handsets had
1.2 to 1.3 million datagrams per second against 0.5 to 0.65 at dcdc0b6. Every handset with a session in the isolated site queried all of its seven or so servers four times per second, although one denial decides.
It now queries one denying server for as long as that answers. In a simulated isolation of 10 s, the queries, answers and notices fell from 240 to 124 per handset. The same two of 500 fallback seeds
(7000011078, 7000011377) fail with and without the change. Most of the rest is the isolated servers' notices and offers; a query that says "I am connected" could end those.

| Real processes: 18 servers, 1,500 handsets, one run each | Handsets' datagrams in the 10 s | Busiest second; before the cut, 35,000 |
|---|---|---|
| dcdc0b6 | 414,000 | 52,000 |
| b532a367 | 716,000 | 126,000 |
| f09392c0 | 559,000 | 82,000 |

All three were valid and missed nothing. Simulated, `site_isolation.json` misses 8 pairs in three seeds, against 6 at dcdc0b6.

Open: an isolation still adds load, and more than at dcdc0b6. The cut's probes (five pings per watched peer) and the hints (about eight per handset) are as at dcdc0b6, and the suspension's Raft messages are new.

## Session 4

Commit 4748f21e, after the cheaper [return of a site](mass-return.md) and the bounded gossip and fallback queries. The method and the limits are those above. Both runs are invalid through generator lag.

### The target

24 server hosts of eight vCPUs, and 60 generator hosts of six instead of 30 of eight. More generators did not make the run valid: the worst still lost over half of their time.

| Phase | Limit | 50% | 90% | Last | Compute | Send | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| 70,000 handsets connect (generator hosts, after the groups exist) | 20 s | 21 s | 24 s | 30 s | | | | | | Not traced |
| Idle | No work | | | | 0.6 | 1.0 | 0.02 | 1.4 | 4.8 | |
| Steady talk | | | | | 1.3 | 1.6 | 0.09 | 1.3 | 3.4 | A fifth of the presses were refused |
| A site is lost | | | | | 2.2 | 1.8 | 0.13 | 0.85 | 2.8 | |
| 23,300 handsets return | 1.3 s | 1.6 s | 4.3 s | 14 s; p99 7.4 s | 2.4 | 1.9 | 0.10 | 1.05 | 2.1 | Half of the last tenth were pages. The servers waited 5.7 cores' worth in run queues |

Press to grant took 210 ms at p50 and 1,290 at p99, press to ear 405 and 1,370, and a listener-frame 64 µs. **71% were missed, as before.** The return is a quarter faster at p99
(9.8 s before), on other hosts and with twice the generators. It still gave 636 presses `no_quorum`: halving the messages between servers did not end the saturation.

### The storm

120 server hosts of three vCPUs. The 120 generator hosts had connected their handsets within one second of each other.

| Phase | Compute | Send | Disk | Stolen; worst host | Idle, of 3 | Datagrams sent per server host and second | Per generator host |
|---|---|---|---|---|---|---|---|
| Steady talk | 0.14 | 0.50 | 0.06 | 0.43; 1.8 | 1.7 | 9,700 | 2,300 |
| Additions and the incident | 0.20 | 0.58 | 0.07 | 0.50; 1.9 | 1.4 | 12,500 | 3,300 |
| Two crashes | 0.17 | 0.56 | 0.07 | 0.51; 1.75 | 1.5 | 12,300 | 3,300 |
| A site is cut off | 0.25 | 0.66 | 0.06 | 0.41; 1.85 | 1.3 | 16,400 | 5,200 |

A listener-frame cost 18.7 µs, against a limit of 2.5. The isolation now raises the handsets' datagrams 1.5 times, as at `dcdc0b6`; the quarter storm had 2.2 to 2.9 times before the fix.

### What stands in the way

[target-runs](target-runs.md) has the later table. We stop here. In the target, sending costs more than computing, and a listener-frame needs 2.2 datagrams at the servers, against 0.9 in the storm. Only fewer datagrams help: a page's
gateway is rarely its group's server, and idle pages alone use 1.6 of a host's eight cores. The return needs frames and Raft to precede subscriptions and handshakes, which we did not build (surge-3).
