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

## Runs that docs/cost.md omits

| Run | Result |
|---|---|
| 260 presses/s, alone on the machine, before the change for full links was landed | None refused, 0.012% missed, no violation, 1.53 cores |
| Three runs at once, while the virtual CPUs waited 50 s for their host | 2.6 and 5.3% missed, and 4.7% at 69fb68a. Later 69fb68a alone missed 28% with 287 s of such waits |
| Earlier surges to 600, 1,500 and 3,000 presses/s | 0.072, 0.089 and 0.11% of admitted bursts, with 0, 1 and 2 violations of P3 |
| The same with the quota, to 80, 200 and 400 | 0.042, 0.030 and 0.008%, without a violation |
| The same with the packet limit, to 100, 250 and 500 | 0, 0.15 and 0.056%, with one violation of P3 |
| Eight servers at 1,200 presses/s, with 16 generator loops | Invalid: the generator lagged by 116 ms at p99. It had 3,183 `no_quorum`, 5 violations of P8 and 20% of admitted bursts missed. Whether the generator alone caused that is not known |

## Ten times the fleet on one machine

`control_plane_10x.json` without faults and with few presses, on 32 vCPUs and 125 GB. The local set-up had a timeout of five minutes, which now grows with the handsets.

| Servers | Result |
|---|---|
| 1,000 | The ring had not formed after 400 s. The load average was 2,900, and 40 GB were in use. Leaders logged 314,000 times that a disk write does not complete |
| 100 | All 60,000 groups were created in 97 s, with no warning or error. The 400,000 handsets were still connecting when we stopped the run 340 s later, at a load average of 169 |

So the creation of groups that failed on 1,000 servers works on 100, and is untested on more. An idle server of a large ring takes about 2% of a core, so 1,000 leave this machine little for anything else.
