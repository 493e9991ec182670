# Elections and retransmission without ticks

## Problem

Raft's election timeout draws from `crypto/rand`, so a seed would not reproduce a run. Ticking every range
also costs four messages per range and heartbeat, whether or not anyone talks.

## Options

Followers are never ticked. The overlay's verdict per server starts the campaign, which makes both followers
of every affected range start at nearly the same time. `TestFailoverNeedsOneTermPerRange` (simulated; 9 servers,
128 idle ranges, 30 ms round trip, one kill, one seed):

| Variant | Extra terms from split votes | Kill to last new leader |
|---|---|---|
| Campaign at the verdict | 16 | 1.52 s |
| Tie-break between crossing pre-votes | 0 | 1.11 s |
| Tie-break, and campaigns staggered in placement order | 0 | 1.24 s |

The guess was that the stagger prevents split votes. The tie-break alone does, and is faster in this run.
The stagger stays because it favors the placement's next server; another winner would hand over again 2 s
later, which is a second epoch change. When a handset is waiting, all followers probe together, the preferred one
has no stagger, and the election takes 90 ms: three round trips.

`CheckQuorum` is off. Its follower lease counts ticks, so an unticked follower would ignore pre-votes forever.

## Failures found by random fault schedules

- A leader that a configuration change demoted stepped down silently, and its quiescent followers kept
  waiting for it. A leader query from the supposed leader now clears it.
- Followers kept recognizing a leader that had returned with an empty disk. A held pre-vote now makes the
  follower ask the leader's replica, not only its server.
- One seed in 2,000: the leader failed just after a joint configuration ended. Only the demoted replica knew,
  and it had the longest log. It could not campaign, and refused the two voters that still needed its vote.
  Election messages now carry the committed configuration's index and term.

## Retransmission

A proposal needs 8 messages: the entry and the commit index, to two followers, each acknowledged. The first
version sent 14.0 (`BenchmarkPropose`), because the retransmission timer fired while answers were
in flight. Skipping the heartbeat while every awaited answer is younger than a round trip plus 30 ms gives 11.8.
A confirmed read takes 4.

## Moved from docs/replication.md

**Figures**

Simulated time as of commit `1084750`, with a 30 ms round trip between sites and a 2 ms fsync, from
`go test -v ./internal/cluster/replica`:

| Event | Time |
|---|---|
| `SuspectLeader` to the failure verdict | 250 ms |
| Verdict to a new leader with a committed entry | 90 ms |
| Kill to new leaders for all idle ranges (9 servers, 128 ranges, one term each) | 1.24 s |
| Start on an empty disk to full voter | 0.49 s |
| Addition of a server | 5.1 s |

`TestRandomFaults` runs 40 seeds of 36 faults each; `-seed-count N` runs more.
`go test -bench . ./internal/cluster/replica` reports CPU time, messages and memory. An idle replica takes 5.5 KB
of heap, its simulated disk included.
