# The return of a site and its handsets

Session 4. In `target.json` a site and a third of the handsets return together. At full size that saturated the other servers for 6 s
([time-breakdown](time-breakdown.md)), and in `target_small.json` single listeners lost 3 to 7 s. All figures are simulated unless stated.

## Open

- **`target_small.json` does not meet its target.** Without pages one of three real runs does, and with pages none. Frames that play at just over 400 ms in the second
  after the return, and the pages' gaps of 1 to 2 s in it, were not traced. Nothing here was measured at full size.
- **surge-3:** the return still saturates shared cores for 3 to 5 s. Frames and Raft have no priority over handshakes and subscriptions; there is only less of that work.
- **surge-4:** a listener whose only server fails during a silence cannot learn of the next burst while its other handshakes wait.
  A handset whose first dial is queued at a server that then fails waits up to 10 s.
- A returning handset still costs an entry subscription: three requests, three replies and up to three authorizations between servers per group.
- Every handset gets a hint when its former registrar returns, which is 6% of the return's datagrams and has no use.
- K55, K24, surge-2 and size-1 are open. Nothing was tried for size-1, whose deletion would need a new log command.

## What `target_small.json` misses

Without pages, seeds 5101 to 5103 missed 0.31, 0.50 and 0.40%. **Of those 407 pairs, 401 are the bursts of talkers that the workload kills:** their last one to six frames
never left the handset, which is over 1% of a short burst. No server can change that, and one such burst in a group of 117 is 0.35%.
After the changes the same seeds missed 0.76, 0.55 and 0.36%, because other talkers were killed; of the other bursts, at most 0.012%. So chance decides about the limit of 0.5%.
Four others lost a burst's start just after the return, and two fell in the controller's pause.

Packet traces of the slowest returns showed three causes. A lost response, or two lost initiations, after a cookie cost 3 s, the next interval of a queued dial.
And the first handshake of a handset waited up to 2 s at a returned server, behind those that only restored a third path.

| 1,165 handsets return to nine servers; seed 5101 | p99 | Slowest |
|---|---|---|
| Before | 1.2 s | 8.9 s; 4.1 s in two other seeds |
| A search for any server precedes named dials, and repeats after 0.4, 1.0 and 1.9 s | 1.1 s | 1.4 s |

That seed was lucky: in six others the slowest took 1.9 to 7.6 s. Nearly all traces above 2 s, at most three handsets per seed, show three or four losses in a row;
the link model counts a run in packets, however far apart. The slowest, 7.6 s, was not traced.
We did not let the acceptor repeat its response: the dialer would take the wait for a round trip.

## Real processes

Seeds 5101 to 5103, alternating, on 32 vCPUs. Four benchmarks shared the machine: eight cores without pages, twelve with them, and four for the servers of each `collapse.py`.
The second commit also has the session's other changes. A figure in parentheses is of an invalid run.

| | `b532a367` | `b311cdb5` |
|---|---|---|
| vCPU wait, s | 10.8, 1.9, 1.8 | 1.8, 7.9, 0.7 |
| Without pages: missed, % | (6.53), 1.16, 1.65 | 0.88, 0.94, 0.35 |
| Its violations | (663), 5, 4 | 0, 4, 0 |
| Its reconnection: p99, s | (2.6), 2.2, 2.1 | 1.1, 1.1, 1.2 |
| Its reconnection: slowest, s | (4.8), 3.8, 10.6 | 2.5, 10.7, 1.7 |
| With pages: missed, % | (8.09), 2.90, (4.40) | 2.42, (3.76), 2.44 |
| Its violations | (180), 28, (21) | 2, (19), 9 |
| Its reconnection: p99, s | (1.6), 1.6, (1.9) | 1.1, (1.2), 1.0 |
| `collapse.py`, handsets stay: recovered within, s | 40, 10, 9 | 29, 20, 10 |
| Handsets stop | 10, 9, 10 | 10, 9, 10 |

All violations were of P3, except two of P4. One run on the shared development machine was invalid, with 44% missed.
There, at `7d76407d`, `collapse.py` recovered within 29 s with handsets that stay, and within 8 s with handsets that stop.

## Other workloads

| Simulated | Before | After |
|---|---|---|
| `delay_spikes`: missed, % | 0.012 | 0.012 |
| `storm_cellular` | 0.18 | 0.14 |
| `busy_stalls`, three seeds | 6.3, 9.0, 11.4 | 7.0, 11.3, 11.7 |
| `lte_trace`, three seeds: violations (K78) | 4, 7, 33 | 6, 7, 14 |
| `connection_surge`: reconnection p99, s | 23.8 | 23.7 |

Only `lte_trace` had violations. The rule for saturation has no part in `busy_stalls`: six seeds gave the same results with and without it, from 4.4 to 15.6%.
None of 600 random scenarios failed.

## The work of a return

18 servers and 1,500 handsets with home servers, which like gateways subscribe to the replicas of all their groups. Messages in the 5 s after the return, counted by their callers.

| Cumulative | `Subscribe` between servers | Notices to servers | Notices to handsets | Stream updates |
|---|---|---|---|---|
| Before | 51,200 | 24,500 | 32,600 | 52,700 |
| No notice to a server of a replica's return, none to an overdue handset, and a postponed reaction to a live server | 40,600 | 4,400 | 4,600 | 30,300 |
| Also postponed while that server still counts as down | 23,800 | 0 | 4,100 | 24,400 |

Each surviving stream subscribed again for each of the two sessions, the boot ID, the health, and the notices of both other replicas. It now does so once; the rest is the
returning handsets' own streams and the periodic refreshes. The first attempt missed that sessions are established before the first ping's answer.
Most notices to handsets were the eight repetitions to sessions of killed handsets. Those sessions also got a second copy of every frame for up to 18 s after the
return, and now end when their handset has a newer one and they have been silent for 22 s.

Raft was a wrong lead: its 23,000 messages are about 21 for each range.

## Why the saturation lasted

12 servers on three shared cores, 1,800 handsets, a third of the cores in use. After the return the cores stayed saturated for over 9 s, but handshakes were a sixth of that load.
Late frames drew 10,000 NACKs per second instead of 400, and their answers kept the frames late. The servers never said that they were near capacity, since each had a quarter of a core.

| A server counts as saturated; seeds 5101 to 5103 | NACKs in 9 s, thousands | Pairs that lost frames inside a burst | Violations |
|---|---|---|---|
| As before, with the changes above | 90, 55, 74 | 64, 24, 47 | 2, 0, 3 |
| While its handshakes have a backlog | 41, 42, 29 | 33, 20, 18 | 1, 0, 1 |
| After three samples that are 5 ms late | 26, 22, 19 | 24, 13, 13 | 1, 0, 1 |
| The same, and it postpones repeated notices (with a rule for backlogs that gained nothing) | 26, 21, 18 | 21, 6, 13 | 1, 0, 1 |
| The same with 10 ms, which a real loop's coalescing does not reach | 33, 28, 23 | 31, 3, 14 | 1, 1, 1 |
| **Also at once, if a timer was 10 ms late and 12 handshakes have just completed** | 9, 7, 8 | 11, 17, 5 | 0, 0, 0 |

Before all changes, seed 5101 had 100,000 NACKs, 130 such pairs and 9 violations. The announcement must precede the first late frame: a listener spends about 50 datagrams on a gap
before it can hear anything new. A backlog of handshakes is too late a sign, because a starved server leaves the initiations in the kernel's queue.
Lowering the handshake rate by the lateness gained little and refused more presses in two of three seeds, as in [stability](stability.md#mass-connection).

## A site fails during a mass connection

A listener whose burst stops now makes its queued handshakes urgent. With 2,000 handsets returning over limited links and a site failing 2.5 s later, three seeds had
1, 5 and 3 violations of P3 instead of 3, 12 and 16. Seven of the nine are slow returns, and two are surge-4.

## Two bugs that the changed executions exposed

- **Late frames after an overload.** Three of ten overload seeds played a frame at 401 ms; one of twelve had before. All of the listener's sessions had begun behind a queue, so its bias
  estimate had no round trip to compare with, and its clock was wrong by 34 to 89 ms. While servers report an overload, a young session whose round trips vary by 150 ms now
  uses the safe bound. None of 24 seeds fails. It costs such a listener half a round trip of the time for repairs.
- **A revoked handset reported `connected` for 4 ms**, in three of eight seeds of its test before these changes. An unknown-session hint had overtaken the rejection. Our first guess,
  a server that did not yet know of the revocation, was wrong.

## A later attempt at surge-4

A handset with one live session and a queued handshake asked that server for an echo every 400 ms, and made its handshakes urgent without one.
The test of surge-4 passed. But after a restart of all servers on links of 6,000 packets/s (K55), nearly every handset is in that state:

| Simulated, seed 3 | Violations | Admitted bursts missed, % | `overloaded` |
|---|---|---|---|
| Without the echoes | 21 | 17 | 82 |
| With them | 62 | 28 | 105 |

It was not kept, and it left surge-2 as it was. A slower poll would not fit into the 1 s of P3.
In that workload, 7,200 handshakes of about ten datagrams need the three links for 4 s. No press after the start gets `no_quorum`:
those of K55 are of the outage itself, as are most of its missed bursts.

## A restart of all servers, on real processes

23 vCPUs, with steal time of at most 12% of one. Each row has seeds 201 to 203, except the last.

| Workload | Valid | Violations | `no_quorum` after the start | Last alarm of the outage |
|---|---|---|---|---|
| 9 servers, 2,500 handsets, half of them pages, 30 presses/s, down for 9 s | 3 of 3 | 0 | 0 | 0.9 s after the start |
| 12 servers, 1,800 handsets, 36 presses/s, down for 5 s | 3 of 3 | 0 | 0 | Within 0.9 s |
| `restart_all_small.json`, mostly cut to 26 s, at several commits | 0 of 5 | 12 to 249 | 0, 0, 4, 0, 2 | 1.1 to 1.5 s |

In the last row, the handshakes of 30 servers and of the generator fill all cores for 3 s, and the generator lags by 80 to 190 ms. Sixteen loops instead of ten did not help.
X25519 was 11% of the generator's time in such a run, so the next step would be to resume sessions with symmetric keys.
