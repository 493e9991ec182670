# A busy core, and why a burst does not get much cheaper

This continues [cores.md](cores.md) and [raft-messages.md](raft-messages.md). docs/cost.md has the resulting figures.

Problem: three one-core servers at 260 presses/s refused up to 11% of the presses, and missed 0.05 to 0.17% of the admitted bursts.

## Each change

The raw numbers of the first six rows were lost, so those figures come from the commit messages.

| Change | Gain | Kept |
|---|---|---|
| A large heap is collected at 60% of its growth | The loop no longer assists the collector. Missed bursts had followed those pauses | Yes |
| Huge pages for the whole heap | About 8% of the CPU time | Yes |
| A busy server starts a log write at most every 10 ms | About 4% of the CPU time, for 5 ms more per grant | Yes |
| The capacity estimate rises as fast as the load | No refusals at a utilization of 0.55 after idleness | Yes |
| 19 nice levels between the loop and the other threads, instead of 10 | 0.004 to 0.017% missed, against 0.009 to 0.15% | Yes |
| One estimate of the link's limit, retested within 10 s while it restricts calls | A false limit ends during a surge | Yes |
| One buffer for the lists of a group's replicas | 464 instead of 491 kB allocated per burst in `budget.json` | Yes |
| No send workers: 310 lines fewer | One server on four cores delivered 207,000 listener-frames/s instead of 637,000, side by side, one run each | No |
| A leader stops its timer at the last acknowledgement, which becomes deferrable | Its CPU time was not measured. On `busy_stalls.json` the grant's p99 rose from 419 to 448 ms, over 12 seeds | No |

The workers' gain is more than the doubling in cores.md. That server has no replicas, so sending is a larger share of its work.

In a profile of one such server, the kernel has 48% of the time and `sendmmsg` 32%. Protocol Buffers have 7%, `fdatasync` 3% and Raft's own steps 2.5%.
No Go function is above 3.2%.

## The floor of the datagrams

Datagrams per listener and burst in `budget.json`, from `go test -v ./internal/testing/budget -run Traffic`:

| Part | Datagrams |
|---|---|
| Audio to listeners, in batches of 4 frames | 55 |
| The talker's batches and their acknowledgements | 13 |
| Wake-up and acknowledgement of the start | 2 |
| Raft and floor requests | 14 |
| Refreshes, registration and receipts | 8 |
| Recording and the rest | 4 |
| Repair at 1% loss, the difference from a run without loss | 22 |

The target of 75 allows 5 for the last four rows, which take 48. It needs larger batches or less repair, and the missed-burst rate ranks above both.

| Cut | Gain | Why it was not made |
|---|---|---|
| Batches of up to 5 or 6 frames | 3.4% and 3.3% of the datagrams, in 4 seeds with 20 ms of jitter and losses in runs of 3 | Measured. Far less than the 11% expected, probably because less slack means more trains. Only 6 frames missed a burst |
| An acknowledgement for every second batch | 3, estimated | A loss on the uplink, which delays every listener, would be noticed 50 to 80 ms later |
| Renewals on frames | 0.5, estimated | The talker's replica is the leader one time in three. Otherwise forwarding costs more than it saves |
| One refresh per server for all groups | None here | A handset of this workload has one group. In a large ring its groups rarely share a server |
| No acknowledgement of a commit index | 1.5, estimated | A follower that misses a grant refuses the talker's frames |

Four in five NACKs ask for frames that the server sent long enough ago to be lost, so suppressing needless ones would gain little. A gap costs about 40 datagrams.
