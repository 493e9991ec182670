# Stability: a ring must recover from an overload

The newest session is first. That of session 1 starts at "Problem".

## Still open

- **Whether 400,000 handsets that restart together now need under 120 s is not measured here.** They needed 150 s; see [the largest ring](#the-largest-ring).
- **Redirects slow a moderate surge.** In `workloads/connection_surge.json` (simulated) the 99th percentile of `reconnect_ms` is 23.2 to 24.0 s. It was 14 s at dcdc0b6, and 24 s before
  session 3, both without the cost of abandoned handshakes.
- **`collapse.py` with handsets that stay needed 45 s in one of three runs**, on a host that withheld its cores. In session 4, four runs needed 10 to 29 s.
- Session 4's work on `target_small.json`, on a site's return and on the overload seeds is in [mass-return](mass-return.md).
- **K14, K24, K55 and audio during a mass connection (surge-2)** are unchanged; nothing was tried.
- Handsets of dcdc0b6 are never redirected and ignore the reported lateness, so only the servers' changes protect against their surge. That was not measured.
- Run-queue load does not lower the capacity; see the wrong turns. The checker does not test the second half of P9.
- Two things still grow with the ring, by reading: an alarm hub has a subscriber for each server of its site, and range 0 announces a revocation to every server.

## Session 3

### Where a mass connection's time goes

The simulator charged only completed handshakes. A profile of real servers showed 27% in answering initiations and 11% in confirmations, where their operations have a ratio of 1.7.
With each answer charged, 100 servers on five cores and 12,000 handsets (`BenchmarkMassConnection`) behave like the largest ring, and counts by message and by caller show three wastes.

- **Two thirds of the answered handshakes had been abandoned.** A handset that heard nothing replaced a bootstrap dial every 0.67 s, while the earlier ones waited in a kernel's queue.
- **Both ends sent heartbeats.** The answering end allowed the other only 40 ms of lateness.
- **After 20 s, the receipts of pending joins went to any server**, which dialed the group's leader and stores. That, not provisioning, linked all pairs of servers, and it raised the lateness from
  0.5 to 2.1 s. `majority.Checker.Contact` was a wrong lead: only API requests call it.

| One seed, cumulative | Reconnection p50, p99, maximum in s |
|---|---|
| Before | 49.9, 107.8, 117.1 |
| The heartbeat interval follows the starvation | 42.3, 91.5, 99.2 |
| Bootstrap dials are replaced ever later (then up to 8 s) | 27.9, 65.4, 77.3 |
| Receipts stay with the group's servers | 24.7, 63.7, 75.3 |
| No further bootstrap dial while any lateness is reported; not kept | 23.6, 60.3, 71.8 |
| Authorizations allow for the lateness | 22.7, 57.9, 69.6 |
| The tree: up to 4.7 s between replacements, without the fifth row | 24.7, 63.9, 75.0 |

The fifth row would keep a handset from leaving a failed site for 13 s wherever some host is always late. The cost of the third is that a handset whose first three addresses are dead
tries further ones more slowly, unless a user waits.

With 6,000 handsets and a sixth more capacity, the 99th percentile fell from 29.7 to 21.0 s.

Two attempts failed:

- **Dialing a group's second and third replica only after 20 to 60 retry delays** had 3,930 handsets connected at 20 s instead of 4,560. One dial gets fewer chances in a queue that drops most initiations.
- **X25519 from `cloudflare/circl`** takes 36 µs instead of 43, and 24 µs for a key pair. That would be about 7% of a surge's processor time, which does not pay for a dependency.

### Real processes

Seeds 4401 to 4403, alternating, on 32 vCPUs. The four benchmarks of a run shared the machine, each on eight cores. The host was not quiet, so the columns compare nothing.

| | `4f858a84` | `cbf5c725` |
|---|---|---|
| vCPU wait, s | 0.5, 1,339, 621 | 199, 735, 26 |
| `collapse.py`, handsets stop: recovered within, s | 9, 9, 9 | 10, 8, 9 |
| The same with eight busy loops per core | 9, 3, 9 | 8, 6, 9 |
| Handsets stay | 10, 8 (with a third of the subscriptions missing), 39 | 30, 45, 19 |
| `target_small.json` without pages: missed, % | 1.34, invalid (74), invalid (38) | Invalid (21), invalid (45), 0.42 |
| Its valid run: violations; reconnection p99 | 10; 3.9 s | 3; 2.4 s |

A run is invalid if its generator fell behind. None violated P1. Simulated, seeds 4411 to 4413 of that workload missed 0.55, 0.44 and 0.36%, with a reconnection p99 of 1.3 s.

### The slow link's verdict

`slowLinkDelay` had been halved on the evidence of one seed ([measurements.md](measurements.md)). It gains and costs nothing measurable, and stays.

| | 2 s | 1 s | 1 s, or 2 s with late timers |
|---|---|---|---|
| Seeds of 60 that fail `TestSlowLinkOfOneServerCausesNoRefusal` | 3 | | The same 3 |
| Elections in 24 connection surges, and the most in one | 189, 20 | 243, 24 | 189, 20 |
| Verdicts in `delay_spikes`, `busy_stalls` and `lte_trace`, one seed each | 0 | | 0 |

All three failures are in "delay and loss", and are K14. So about one change of the execution in twenty turns that test red.

## Problem

1,000 servers stayed saturated after 400,000 handsets had connected and gone. 200 processes on four cores did the same with 12,000 handsets. Late answers
caused probes, false verdicts, false disk stalls, floods and retries, and those made the answers late.

The simulator could not show it, since each host had its own processor. `simnet.CPU` now runs the hosts of a site in round-robin slices of 3 ms, and charges
wake-ups, handshakes and the thread switches of a disk write. With it, 100 simulated servers stayed saturated for 50 s after their handsets had stopped.

## Design

| Change | Replaces |
|---|---|
| One estimate of recurring lateness, from the server's ticks and its peers' answers, is added to the timeouts of probes, Raft and calls | A count of answers that came after their verdicts, which stretched only the probes, to at most 400 ms |
| A disk stall is ten runs of a 50 ms timer | One timeout of 500 ms |
| Health goes to watched peers, at most twice per second | A ping to every link |
| An entry server has a budget of one new watched peer per second, and none while it is late. Beyond that it names the replicas | Always subscribing |
| A starved server states its lateness, and handsets add it to background retries. A queued handshake is no reason to try another server | Retries every second |
| A starved server reports its load less often, postpones its trains, and admits fewer handshakes | |
| Servers' initiations, and all responses and confirmations, use the protected queue | The sheddable queue |
| A registrar's failure travels in heartbeats | A flood |
| A mass failure pauses the replacement of replicas and copies. Only the first has a test | |

Retries follow the reported lateness; there is no token budget for them.

## What each change gains

One simulated run each, with one change removed: 60 servers on three cores of 7,000 datagrams/s, 50 busy loops per core for 15 s, and 1,800 handsets that start within 5 s.

| Without | Connected 25 s after the busy loops | Elections | Peak of the mean watched peers |
|---|---|---|---|
| Nothing | 1,723 | 0 | 30 |
| The lateness estimate, and so all that depends on it | 949, and still saturated at 50 s | 36 | 46 |
| Slower retries | 1,326 | 4 | 30 |
| Rarer load reports | 1,408 | 0 | 30 |
| Redirects | 1,667 | 0 | 54 |
| Waiting for a queued handshake | 1,717 | 0 | 30 |
| The protected handshakes | 1,720 | 0 | 30 |
| The counted disk timeout | 1,723 | 0 | 30 |
| The lower handshake rate | 1,795 | 0 | 30 |

The rumors, the health announcements and the postponed trains were not measured alone.

## Results

200 real processes on four cores, 12,000 handsets within 20 s, on a machine that other work shared. Samples are 10 s apart.

| Run | dcdc0b6 | Now |
|---|---|---|
| Handsets stop | Not recovered after 55 s | 10, 10 and 9 s |
| The same, with eight busy loops per core | | 9, 6 and 9 s |
| Handsets stay, until all are connected | | 10, 10, 28 and 68 s; a fifth run was stopped at 20 s with 58% connected. The last three had a load average above 200 |
| Control: connected over 150 s | Collapsed | Healthy on 2.3 cores, with the first four changes; not repeated beside the other runs |

Before the trains were postponed, runs in which the handsets stayed needed 20 s, 48 s (with busy loops) and over 60 s. No run lost more than 0.2 majorities per server.

`BenchmarkBackgroundLoad`, with 20 handsets per server:

| Servers | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Most watched peers of any server during the connection | 29 | 47 | 62 | 65 |
| Idle datagrams/s, mean and busiest | 64, 84 | 80, 139 | 86, 184 | 88, 179 |

Of the first ten overload seeds, the earlier design fails 7, with 432 late reconnections.

`delay_spikes` and `lte_trace` had the same executions before and after the first commit, and `storm_cellular` missed 0.19% and 0.16% of the bursts. `busy_stalls` missed 12.5 to 14.6% before and
10.8 to 15.5% after. None had a new violation. Of 3,000 new seeds, 13 failed before and 16 after, beside other changes; 12 of the 16 have the refusal `restored` and 3 a wrong answer of
`heard`. The last, 3700344, loses a lease under two cuts, also with the estimate off. Those workloads were not repeated after the second commit, except `busy_stalls`.
The detection of one crash still takes under 250 ms, also after a long pause.

## Mass connection

Session 2. The starved server's handshake throttle is deleted. Simulated, with 2,700 handsets that connect within 1 s to 30 servers on three shared cores,
twelve calls in progress lost 0.05% of their frames with it and 0.04% without it.

| 60 servers on three cores, 3,600 handsets, one seed | Reconnection p50, p99, maximum in s |
|---|---|
| With the throttle | 8.2, 23.5, 28.2 |
| Without it | 7.4, 19.4, 24.4 |
| Without it, and a redirected handset enters through one replica before it dials the other two | 6.8, 19.3, 24.1 |

`connection_surge.json` now has a 99th percentile of 24.2, 24.5 and 23.6 s in three new seeds, and no violation.

- The entry through one replica gains nothing, because its handshakes queue with the others' second and third ones. It is not in the tree.
- Pacing the handshakes by the lateness of their own timer (linear and quadratic, four settings) protected no call, and raised the 99th percentile from 3 s to 12 to 19 s.
  My first workload had misled me: the checker expects audio 1 s after a handset's return, so its losses were those of the returning handsets, not of calls in progress.
- Asking a parent for all frames while another parent's handshake waits made K55 worse on limited links: 14,800 lost frames instead of 11,800.
- A handset sends about 100 initiations for its 7.5 handshakes. The kernel discards most of them, and the servers' time goes to the handshakes and to the refreshes of the connected.

## The largest ring

Session 2. The question for separate machines: do 400,000 handsets connect to 1,000 servers within 120 s, with every range keeping its majority, and again after all have restarted at once?
One machine has neither the memory nor the cores. The workload is `largest_ring_connection.json`.

25 virtual machines of six cores ran 40 servers each, and 15 ran the handsets. The tunnel, the machines' own agent and steal time left the servers about 3.5 of the six cores,
and every machine was saturated during both connections. Each row is one run, at 35 to 43 core-hours. The histories were too large to fetch, so the checker did not run.

| Code | First connection, over 20 s | Memberships not joined after the restart | Peers that a server held to be down | Replicas without a majority, of 12,000 |
|---|---|---|---|---|
| Without the changes below | 93 s | Half, and rising at 150 s (one generator's share) | 176, and rising | 7,300, and rising |
| Bounded entry peers, shared retries | 115 s | 53% at 94 s, flattening (the same) | 34, and rising | 1,750, and rising |
| Also no verdicts, and no search for stores | 107 s | 18% at 94 s, 7% at 118 s, 1.2% at 148 s | 2 at first, then none | At most 230 |

During the first connection, 10 to 50 replicas reported no majority at times. So "every range keeps its majority" holds in neither connection.

The first connection hid three amplifiers that the restart found:

- **A large group was exempt from the entry budget**, and "large" meant that two handsets had asked. That happens by chance in hundreds of groups.
- **A receipt whose stores did not answer went to the next two, until the ring was exhausted.** Each new peer cost a handshake, a probe and a false verdict, which became a rumor for all.
- **The lateness estimate stops at 4 s**, so verdicts resumed beyond it. A server that is starved by 2 s now gives none. It notices a real crash only once it has recovered.

Sharing the late retransmissions cut a handset's initiations from 104 to 61, and the 99th percentile from 12.3 to 8.8 s (simulated: 21 servers on three cores, 8,000 handsets,
a handshake as 30 datagrams). A token bucket for all retransmissions gave 38 and 10.4 s, but could delay a failover by seconds. The throttle gained nothing there either.

## Wrong turns

- **Lateness as utilization.** A replica that stalls for 60% of the time then had no capacity, and refused every press of its groups.
- **Telling handsets of every lateness.** A queue on a limited link also raises the estimate, and slower retries then doubled the audio that a rolling restart lost
  (0.68% against 0.25%, 32 seeds). Only a server whose own timers are late reports it.
- **Servers' changes alone.** The real ring kept every majority, but the handsets' retries kept it saturated for over 60 s.
- **Load reports** became the largest message kind once a handshake backlog made every server count as warming up: 75 per second and server.
- **Repeating the cookie for every backlog** flipped `TestEveryServerKeepsItsLinkLimitDuringARollingRestart`. That test fails about one seed in ten with or without
  these changes (fix-131), so the result says little. Only a starved server repeats it.
- **Gentler overload seeds** (10 to 25 handsets per server, 400 to 600 datagrams/s) let the earlier design recover too.
