# Admission by load

Problem: a third more load than three pinned servers could carry took missed bursts from 0.1% to 93%, ended holds, refused
emergencies and left 2 of 64 ranges with a leader. Nothing limited the number of bursts.

## What is measured

| Signal | Why not, or why |
|---|---|
| Queueing delay | Not built. It appears only at saturation, and a burst commits a server for 5 s. A stalling host has it without load |
| Thread CPU time | Not built. It misses a core that is shared with another process |
| **Busy time of the loop, and datagram rate** | A stall falls into a wait in proportion to the idle time, so the share stays right. Their ratio is the capacity |

An idle real server spends its time on wake-ups, so that ratio understates its capacity several times. A nominal rate that fades as
utilization rises replaces it. Its floor also keeps administration, which is busy without datagrams, from causing refusals.

## Who decides

The first design let the replica that forwards decide, from its own exact load. It was dropped unbuilt: a handset sends its
first copy to the leader and further ones to the others, and three deciders would refuse and grant the same press. The leader decides,
from reports. Its refusal skips the ReadIndex that other refusals use, which would nearly double the datagrams of a refused press.

## Each step

Simulated. "Surge" is `surge.json`, "a third" the same with a third of its handsets, groups, presses and capacity.

| Variant | Result |
|---|---|
| Limit 0.8, pending bursts counted once | Surge: no violation, no frame lost, 84,000 to 93,000 listener-frames/s. But 3 refusals 2 to 6 s after it, from the backlog in the queues |
| No normal press is queued within 500 ms of a refusal | A third, at 8 and 20 times the press rate: no refusal later than 1 s after the surge |
| The same with 2,000 datagrams/s per server and 100 presses/s from idle | Collapse. The limit was reached in 200 ms, and a burst's start costs about twice its steady rate |
| All pending bursts counted twice, limit 0.85 | No collapse, but a third had refusals at normal load, and utilization stayed near 0.72 |
| Only those since the last sample counted twice | Utilization 0.70 to 0.80 |
| Ending bursts subtracted (a 5 s average of the starts) | Kept. Before it, a real server on one core refused at 0.69 of that core |

Preferred presses were first refused by the same doubled figure, and so now and then while normal ones were still admitted.
They now use the plain load, and the doubled one only against 1.

## Large groups

Nine servers of 8,000 datagrams/s, groups of up to 300 members, an incident of 600 that joins during a surge of 15 times the press rate.
One burst is up to a fifth of a fan-out server, and one batch takes it 10 ms. From a utilization of 0.8 the queueing delay drew NACKs,
which saturated it. One seed each.

| Variant, cumulative | Admitted bursts missed |
|---|---|
| Limits 0.85 and 0.95 | 5.9% |
| Limits 0.8 and 0.9, 64 datagrams per unprotected queue and iteration, and the rebuilt media path | 7.8% |
| The capacity falls by up to 30% while iterations exceed 25 ms; 25 datagrams/s per delegated listener | 2.9% |

That misses the target of 0.1%. The rest was not diagnosed; joins and emergencies, which nothing refuses, are the candidates.
On `surge.json`, limits of 0.84 and 0.93 carry 6% more and also miss nothing. The lower ones were kept for the large groups.

## A failure during a surge

A third of `surge.json` with one of its three servers killed for 8 s in the surge leaves the others more than they can carry. With 256
datagrams per queue and iteration, five holds expired. With 64, none. A quarter of the admitted bursts are missed either way, and
240 presses get `no_quorum`, in part while the restarted server repeats 2,000 handshakes. Admission keeps no reserve for a failure.

## Saturation is metastable

In the 2,000 datagrams/s case, one server at 95% drew a volley of 2,000 NACKs in half a second. After that, unanswered
presses, their cancellations and probing subscriptions alone kept all servers at 100%, 3 s after the last press and beyond.

| Change, cumulative | Result |
|---|---|
| Protected queues | In place before this was found. They did not prevent it |
| A queue for talkers' frames, and 64 ordinary datagrams per iteration | 40% more frames forwarded; still no recovery |
| The ordinary buffer shrinks to 100 KiB after 100 ms of backlog (now 400; see [cores.md](cores.md)) | Recovers after about 4 s |

The long queue was the cause: every answer came after its press had timed out.

## Backoff

An overdue press at a quarter of its overdue time made `TestPressBypassesBothFailedFanoutServers` fail: retransmissions also drive the
search for another server. Retransmitting on each route change repaired the test but took 1.59 s instead of 1.24. An eighth takes 1.30 s.

## Mixed releases

69fb68a discards a packet with an unknown flag. Steering by a bit of the receiver's index needs no negotiation, but the acceptor picks
its index before it knows the peer, and a handset's renewals share an index with its presses. So servers offer the flags in a message.
