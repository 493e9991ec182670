# Loss repair and media failover

Problem: a listener misses a burst if 1% of its frames are lost, which for the median burst is one datagram of 65.
A missed-burst rate of 0.01% therefore needs a residual loss below 10^-6 per datagram. The storm link loses 1%, and
after a loss it loses the next datagram with probability 0.5. So after a loss, about 13 datagrams must be able to
follow before the deadline, and only two round trips fit.

| Option | Calculated | Result |
|---|---|---|
| Each datagram repeats the two before it | Residual loss 0.25% per datagram, three times the bytes | Built and removed; see below |
| One NACK per round trip | Two tries; residual loss about 0.1% | Not built |
| **NACK rounds that escalate: 2 NACKs, then 7, each answered twice** | About 10% more datagrams | Simulated: 1 of 99,676 pairs missed; servers send 0.365 datagrams per listener-frame with relays |
| **Uplink: repeat everything unacknowledged every 21 ms** | One talker per group, so cheap | Three uplink datagrams per batch |
| Burst start: extra datagrams for everyone | 4 more per pair, 0.004% missed | Not built |
| **Burst start: acknowledged, repeated until then** | 1 more received per pair | Built; also reveals a listener that a replica cannot reach |

## Redundancy against NACKs

Commit `f1c5d6d` makes each datagram to a listener repeat `RINGTALK_REPEATED_BATCHES` earlier batches, and `RINGTALK_NACK` disables
or postpones NACKs. `29e0d61` removes it. The first comparison's raw numbers were lost: redundancy alone missed about 11.6% of the bursts by
one record, and 4 to 10% by the commit message. With NACKs it gained little or nothing. Measured again at `f1c5d6d`, with 3 frames per datagram,
on the simulated workload of [cost-reduction.md](cost-reduction.md#fewer-packets-each-idea-alone):

| Variant | Datagrams sent | Received | Bytes sent | Frame delay p50 / p99, ms | Press to ear p99, ms | Missed pairs |
|---|---|---|---|---|---|---|
| **NACKs only** | 0.435 | 0.125 | 121 | 277 / 290 | 362 | 1 |
| 1 repeated batch, no NACKs | 0.419 | 0.115 | 179 | 277 / 364 | 349 | 10115 |
| 2 repeated batches, no NACKs | 0.418 | 0.115 | 246 | 277 / 358 | 347 | 4218 |
| 1 repeated batch, NACKs | 0.432 | 0.121 | 187 | 277 / 287 | 354 | 1 |
| 1 repeated batch, NACKs postponed by one batch | 0.427 | 0.120 | 185 | 277 / 321 | 346 | 4 |

Redundancy alone misses 11% and 4.7% of the 90,000 pairs, since losses come in bursts. With NACKs it saves at most 2% of the datagrams sent, for half as many bytes again.

## Failover without a failure detector

The design had the controller activate standbys. Detection takes 250 ms at best, and leaves nothing of the 400 ms.
Instead the talker resends to the next replica and listeners ask their standby. A spurious failover costs a few
duplicate datagrams. In simulation on a lossless storm network, no controller or fan-out fault loses a frame.

The talker uses the replica in its own site, not the leader. That saves 15 ms for two talkers in three and spreads a
group's load over three servers.

## What the full-scale runs showed

- Announcing every change of leader or replica order to every subscriber, from three replicas, raised the packet rate
  from 1.42 to 2.36 million per second when a site was cut off. With only the necessary notices, and paced hints about
  registrars, it rose from 1.48 to 2.07.
- A server on a virtual machine with 50% steal time kept acknowledging, late. Nothing treated that as a failure.
  In a scenario that reproduces it, 2,059 and 10,572 frames were lost; with the rules for slow parents, none.
  First attempt: compare smoothed round-trip times. They lagged by 8 s. A probe triggered by late frames works.
- A late talker makes every listener send NACKs that cross the frames. Servers now ignore those.

## Relays

- A signature per batch would cost each child about 50 µs. A MAC per child, under the key of its session with the
  server, costs the server under 1 µs and the relay 32 bytes.
- Frames keep the server's timestamps through a relay. Converting at the relay would add 70 ms of uncertainty and
  shorten the usable deadline to about 305 ms.
- The first bypass rule counted repairs from the server. Short loss bursts then evicted healthy relays, which carried
  0.47 to 0.54 of the frames (8 seeds, simulated). Counting the relay's own gaps gave 0.60 to 0.65.
- After a silent departure, the 8 children exchanged 88 extra datagrams in a group of 200 and 98 in one of 2,000.

## The tail on separate machines

A quarter of the storm on 60 machines missed 52 of 331,739 pairs, and had three gaps of 240 ms, one during a planned change. The
schedule predicted one such gap in 2^20 loss bursts. Traces of the same events in the simulator showed three causes:

- One late acknowledgement marked a replica as slow, 1,149 times in 579 bursts without any fault. The cause was always the talker's own
  link. Two consecutive batches must now be late, and the count is 0.
- After a lost acknowledgement a talker briefly uses two replicas. A listener then sent its NACKs to whichever had been first, which
  had no further frames. It now asks both.
- Once a first NACK is lost, the six of the last round are all lost with probability 2^-6. Every second one now goes to all replicas.

Simulated on a link with 2% loss in bursts of 3, 8 seeds, 157,000 pairs: 88 missed pairs and 26 gaps above 200 ms before, 20 and 5 after.
The three changes were not measured separately. With them the takeover test ran out of repair budget, because a second round within one
round trip counted as redundant; that window is now half a round trip.

A lost acknowledgement still causes a needless takeover in about half of all bursts, at an estimated 5% of the servers' datagrams.
Fewer takeover copies would save most of that and lose frames in real failovers, so they stay.
