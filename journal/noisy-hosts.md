# Contended hosts: why separate machines missed more than the simulator

This amends [repair-policy.md](repair-policy.md) and the path rules of [media-paths.md](media-paths.md).

Problem: storm_quarter missed 0.03 to 0.19% on virtual machines and under 0.01% in the simulator.

## Finding the causes

We first sorted the gaps in nine stored histories by who shared them. Apart from killed talkers and stalled generator hosts there were two classes:

| Class | Share in the full storm | Sign |
|---|---|---|
| All listeners of many groups lose 2 to 15 frames in the same 300 ms | Half to two thirds | The talkers are all in one site, so one server or host is the cause |
| One listener loses 1 to 4 frames | 25 to 45 missed pairs per quarter storm | Evenly spread in time |

Then we ran 30 servers and 4,000 handsets for 150 s on 24 machines, with a build that logged each handset's last 48 events at every gap, and each late timer of a server.
Two server hosts had 37% steal time. The run missed 0.62%, and 1,265 of its 1,527 gaps were on those hosts' servers.

| The logs showed | Cause | Change |
|---|---|---|
| Talkers added a second replica when the frame was 260 to 320 ms old, or never. It needs up to 130 ms from there | One late acknowledgement lengthened the timeout of every path by 90 ms. That protects overloaded servers, but a starved host's queue grows gradually, so the extension was always in force when the failover was needed | Delay and load are kept per server. The extension applies only if the substitute is busy or late too, or the handset's own link stalls. The timer fires at the timeout, not up to 28 ms later |
| Those servers kept their talkers | They had 35 to 81 timers that were 30 ms late, and all others at most 2. The warning needed two of 50 ms within 15 s | A server reports its longest stall of the last 20 to 40 s, from 30 ms. Talkers avoid it if a server that is not busy reports less than half of that |
| Probes arrived, but no copy | Only the last NACK of a train asked for the copy. Jitter reorders NACKs, so one time in ten the copy left first and was lost in the run that the probes were meant to outlast | Three more NACKs ask for a short copy |
| Listeners in another site had the train's last answers at 385 ms | The train started 27 ms before the last useful instant, with 20 ms of jitter and an imprecise round trip | 40 ms |
| First NACKs at 250 to 280 ms | One late batch had widened the estimate of the jitter | That allowance yields to the time that a repair needs |

The same layout then missed 0.0093%, on other hosts, of which two had 27 and 31% steal time. `TestQueueThatGrowsQuicklyAtTheTalkersReplicaCostsNoFrame` and
`workloads/server_pauses.json` model the first row.

## Each change in the simulator

| Change | Workload | Before | After |
|---|---|---|---|
| The first three rows | server_pauses, 3 seeds | 230 missed pairs | 67 |
| | 4% loss, 3 seeds | 99 lost frames | 40 |
| A lead of 40 ms; of 53 ms | 2.5% loss, 5 seeds | 15 lost frames | 6 for 2.6% more datagrams; 6 for 5.6% |
| A reserve of 3 instead of 11 kB on an uplink that has shown no loss | lte_with_loss, 2 seeds; lte_trace, 4 seeds | 406; 463 violations | 323; 425 |
| All | delay_spikes | 0.547 datagrams per frame | 0.571 |

Not kept: a timeout margin of at most 60 ms (73 against 74 missed pairs); the longer timeout on every link that has lost nothing (lte_trace 396 against 425
violations, but clean links would keep the late failover); no probes after the last useful instant (0.7% fewer datagrams, and cellular links seemed worse).

## Busy servers

Three simulated servers at about 60% load, each paused for 40 to 80 ms every 3 s as by a collection. Missed of admitted bursts, two or three seeds:

| Code | Missed |
|---|---|
| Before this entry | 1.38%, and 10% of presses refused |
| Delay and load per server | 0.89%, and 0.3% refused |
| A NACK to a busy server asks for five probes, which that server rations | 0.59% |
| The first NACK waits for the final phase | 0.46% |
| Unless a later frame has proved the loss | 0.21 to 0.33% |

A needless NACK costs a busy server one datagram however many answers it asks for, so requests must be few but answers need not be. That does not hold behind a queue in the
link, where the server cannot see that a NACK crossed its frame; it then sends no probes. A higher intensity for talkers gained nothing clear (0.17 to 0.30%).

A handset whose own process stalls for 85% of the time sent 54 NACKs per burst. With a reduced intensity for 150 ms after a stall it sends 32. Counting every final phase as
late audio gave 39, but quadrupled the misses at 3% loss.

## A link that is already full: not solved

If a server's link falls from 10,000 to 7,000 datagrams per second during a surge, 3,000 handsets keep it full after the surge. We tried a rate limit on Subscribe, a quarter of the
copies of an unanswered press, and no forwarding between busy replicas without a hint. Subscribe fell from 2,200 to 400 per second and `no_quorum` from 1,211 to 718 presses, but
Raft's retransmissions and the recordings' calls took the room, and audio did not return. Three mechanisms for that gain were not kept.
