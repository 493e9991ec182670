# The grant names a replica, and the gauge counts bursts

Session 2.

## Still open

- **A talker that fails over ignores load.** It takes the next replica of its route. A renewal could name another one.
- **A planned stop on links of 1,200 packets/s still causes a gap above 200 ms** with 1 of 16 seeds. The takeover and the notices meet in one link.
- **On `busy_stalls`, more admitted bursts lose frames**, since all three servers now run near their limit when they stall.

## Problem

A small group's press needed room on the talker's nearest replica, although every listener subscribes to every replica. A queued request
waited beside two idle servers (queue-1), and a rolling restart on limited links lost over 1% of the frames with 5 of 30 seeds (fix-131).

## Steps

Simulated. "Restart" is `TestEveryServerKeepsItsLinkLimitDuringARollingRestart` with 30 seeds. "Slow" is
`TestSlowListenersOfBusyLimitedLinksLoseNoAudio`.

| Variant, cumulative | Restart: seeds with 1% loss; the worst | Slow: seeds with a violation |
|---|---|---|
| The controller picks among the replicas that it thinks are usable | 9; 4.0% | |
| The press lists the replicas that the talker can use | 2; 1.4% | 4 of 8 |
| A replica is named only if one is near its capacity | 2; 2.4% | 8 of 16 |
| The ledger: one entry per burst | 0; 0.8% | 0 of 16 |
| Other changes of the execution | 1; 1.7% | |
| The offer names the replica's process, not the server | 0; 0.7% | |

- The controller's own view was wrong for a replica that had just restarted: it had no report, so it looked idle, and no talker had a session to it.
  The talker's view can be stale too, so an offer counts only if both know the same boot ID.
- Naming a replica in every grant, with a refresh of cold replicas at the press, changed unloaded executions, and turned three tests of cut links red.
- The lead from the bug list, a burst that is admitted just before a takeover, was not the main cause. Traces showed that the gauge dropped a
  reservation after two samples, before a slow talker's frames had filled one. The burst then counted as unexplained for 750 ms, and a second one was admitted.
  The load also became negative after cheap streams, and controllers discarded such reports as malformed.
- A stop that waits for its bursts to end was rejected without a run: bursts last up to a minute.

## Startup

The two tuned shares are gone. A start costs 1.5 times the burst's rate for two samples, which is the cost measured in [surge-onset.md](surge-onset.md).
The overhead's median already contains the usual starts, so only the excess over their median counts, and it may use the margin up to 0.9.
These and the steps above were not measured apart.

| New seeds | Before | After |
|---|---|---|
| Surge from idle, 20 seeds: seeds with a refusal after 300 ms; the slowest; mean grants | 3; 659 ms; 140 | 0; 153 ms; 148 |
| `busy_stalls`, seeds 11 to 14: refusals | 89, 104, 85, 98 | 29, 19, 28, 42 |
| Missed pairs | 14.0, 15.4, 13.8, 19.6% | 7.5, 4.6, 8.0, 13.5% |
| Missed pairs of admitted bursts | 0.9, 0.5, 1.2, 6.5% | 3.2, 1.8, 3.9, 7.9% |

At the end of the session, with the changes to repair, those seeds had 25, 23, 10 and 24 refusals, and missed 6.0, 5.1, 5.0 and 10.4%.
Whether those refusals are needed was not examined.

`TestStallingServersRefuseNoPress` failed with 8 of 24 seeds before. A press that arrived while the head of the queue was being granted asked
for a second reservation. It now counts as queued.

## A failure during a surge

Pooling the replicas raised the links' mean load from about 0.74 to 0.78, and that is past a cliff when one of three servers is killed.

| Variant | Seeds with a violation | Lost frames, mean |
|---|---|---|
| Before | 1 of 72 | 1,686 |
| Choice of replicas, ledger | 3 of 24 (12 of 72) | 3,658 |
| No burst is admitted for a busy replica whose reports have stopped | The same three; removed | |
| Streams without a reservation count at once during a link's backlog | 2 of 24 | 3,193 |
| The usable share of a link falls from 0.8 to 0.75, so that 1.5 times the ordinary limit is 90% of it | 0 of 180 | 1,540 |

Processors keep no such reserve. Their queues protect holds and leadership, and it would cost a quarter of the capacity.
