# Stalling servers: fail over early, and move little

This amends [noisy-hosts.md](noisy-hosts.md).

## Problem

Twelve servers with links of 48,000 packets/s carry 6,000 handsets and an incident of 2,600. Two stall for 30 ms on average, one for 80 and one for 150, and one pauses for 3 s.
7d72c679 missed 2.0% of the bursts and refused 10 presses. A scratch build logged every frame, NACK, subscription and stall of all nodes, in the simulator and on real processes, and each large miss was read as a timeline.

## Causes

| The timelines showed | Cause | Change |
|---|---|---|
| Talkers repeated frames to a stopped replica until they were 330 ms old | Beside a busy substitute, a timeout is 160 ms longer, so that a general queue does not double the streams. From 40% load that always applied | A queue delays answers but does not end them. A peer that has sent nothing for 120 ms gets no extension, unless the substitute has been late or stalls for over 200 ms |
| Talkers and listeners did not react at all | A backlog, once reported, explained every silence for 500 ms. The output after a stall causes that report, so the next stall was hidden | The same rule |
| The substitute got no frames | Repetitions to the stopped server had spent the uplink's budget | The first copy to the first substitute is not charged, unless the link queues |
| Talkers stayed on a server with stalls of 600 ms | A busy server reported no stall, and was no alternative to one that did | It reports those from 100 ms, and takes the streams of a server with stalls above 200 ms |
| A listener asked only a standby that it knew to stall | The spare was chosen by the route's order | By rank, and stalling servers by their stalls |
| All 2,600 listeners requested the same frames, and filled the links | Both parents of the talker had avoided their nearest replica for the same other one, which then had a queue | A parent that avoids its nearest replica uses two |
| Healthy servers carried 700 listeners instead of 217, and refused presses | Listeners left a server for any stall of 30 ms, or for one late reply, and lost their relays | They tolerate 200 ms, and a reported stall explains a late reply |
| Up to 8,000 route notices in 250 ms, then twice the frames for 2 s | A stall of 250 ms makes peers declare a server down. They then chose another fan-out server, and changed back. A new capacity in any server's record counted as a change too | A fan-out server keeps its place for 4 s, records are compared by process, and only a primary that leaves notifies without a pace |
| Refusals within 500 ms of the start of an incident's burst | A limited link counted that burst as load, as startup and as headroom | It counts once |
| A burst's last frames were lost | They expire a round trip earlier at a substitute, and the wait for the 120 ms used the rest | That wait does not apply to them. 4 of 40 scripted seeds lost frames before, and none after |
| Every late batch made all listeners of a large group probe three parents | | They probe after 250 ms without a timely batch. Two seeds missed 0.16 and 0.01% instead of 0.26 and 0.06%, with 2% fewer datagrams |
| A listener's one timely NACK to its standby asked for no frames | It preceded the final phase, and the budget had no surplus | At the least intensity it always asks |
| Refusals by one replica | [capacity-2](bugs/bug-capacity-2-stalling-replicas.md) | |

The changes were measured in groups, because a full run takes minutes. Each test in `stalling_server_test.go` shows one change alone; without it, the tests lose 52 to 390 frames or move listeners.

## Measurements

Missed bursts in the simulator, with a third of the handsets and of the capacity, for 30 s. A refused press counts for all of its listeners.

| Code | Seeds 1, 2, 4, 6 | Refusals |
|---|---|---|
| 6884378c | 0.73, 0.38, 0.91, 1.74% | 1 |
| Early failover, busy servers' reports, the spare by rank | 0.32, 1.78, 0.10, 0.09% | 2 |
| Also capacity-2, two replicas, paced notices of a standby | 0.23, 0.02, 0.07, 0.16% | 0 |

With all changes, the full workload missed 0.17, 0.01 and 0.06% in the simulator (6884378c: 0.69%). A harsher one, with four servers that stall for 50 ms and a controller for 250 ms, missed 0.07 to 0.26%.
On real processes and 32 quiet cores, one run of b949d626, which lacks the last changes, missed 0.33% with one refusal (7d72c679: 2.2%).
On 23 shared cores, 60% of the workload missed 0.18% without a refusal. The whole of it missed 0.79 and 1.27%: 0.29 and 0.45% for lost frames, and the rest for two and three refusals while servers saw other jobs on their cores. Steal time was 1, 5 and 18% of one core.

## Wrong guesses and failed attempts

- **Avoiding more was worse.** Once busy servers reported their stalls, five of twelve lost nearly all listeners, and a real run missed 5.3% with 11 refusals. With the tolerance and the retention, the same seed missed 1.9%, and notices fell to 1,734.
- **Asking the standby whatever the source's backlog** doubled the answers while all links had queues. That run collapsed for 2 s and missed 4.4%. The listener now waits for the source to stop.
- **Early failover only to a substitute without reported stalls** changed `busy_stalls` by no more than its noise, and lost whole bursts when the substitute had stalls of 125 ms.
- **Not subtracting an incident's headroom from its own margin** makes its batches larger than its relays can afford. Subtracting it was tried in the run that collapsed, and was not kept: smaller batches cost a third more datagrams.
- **The generator's garbage collection** explained more than any server's stall. It delayed all talkers at once, and every listener then sent a train of NACKs. Runs with a lag of 36 ms or more at the
  99th percentile missed 2.7 to 4.4%, which I first took for the effect of my changes. Without a collection during the load, the lag is 4 ms.
- The first real runs refused 30% of the pairs. The servers took other jobs on their cores for neighbors, and halved their capacity.

## What stands in the way

- Overhead. A sixth to a third of a server's datagrams are NACKs, probes and their answers, most of them trains for frames that are merely late. They count as load, so presses are refused at about half of the link's rate.
- A stopped process reads its socket all at once. `bench` charges those datagrams to the link when they are read, although a real link has carried them during the stall, so it drops output that a real link and the simulator carry. The server's own prediction of its link makes the same error.
- A run of losses that begins just as a server stops needs two repairs in sequence.
- `busy_stalls`, in which all three servers stall at two thirds of their capacity, gains nothing: no server has room for another's streams.
