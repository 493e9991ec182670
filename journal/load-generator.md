# Load generator

## Problem

storm.json has 40,000 handsets that play 3 million frames per second, and each must be the real
`client` code with its own address and sessions. A goroutine and a socket per handset cost 7 to 23 µs
per datagram on our machines before any protocol work, so that was not built.

## Design

Handsets share event loops (`client.Loop`). On loopback a loop has one socket and each handset a
127.x.y.z address; between hosts each has a socket. All random choices are made beforehand
(`workload.Plan`), so the load is open-loop and the same on every host. A payload carries its capture
time and a pattern derived from group, token and sequence, so a listener needs nothing from the talker.

Times in the history are the clock readings on which the handset based its decision. A fresh reading
would turn a descheduled generator thread into a false violation. A separate probe timer in each loop
measures lateness and invalidates the run.

## Cost

steady.json cut to 14 s, 165,000 listener-frames/s, 6 loops, three alternating runs on a 32-core KVM
guest with a load average of 14 to 22 from other work:

| Variant | Generator cores | Gain by itself |
|---|---|---|
| `container/heap` of timer pointers | 3.08, 3.18, 3.22 | |
| 4-ary heap with the deadlines inline | 2.79, 2.95, 3.13 | 6% |
| The same, with the handsets in transparent huge pages | 2.58, 2.58, 2.61 | 12% |

That is 16 µs per listener-frame. The profile is flat: system calls take 18%,
and most of the rest is first touches of cold memory. A search through two memberships took 0.6 µs,
which is what suggested huge pages. Between hosts, before both changes, the cost was 23 to 25 µs.

Not tried: playing the three frames of a datagram in one visit. It would remove most visits, but the
history would then hold computed playout times instead of observed ones.

## Mistakes

- Idle handset traffic was first measured in the 2 s before the load. It read 0 packets per minute,
  because all handsets had just refreshed. It is now counted per handset over the whole load.
- Killing a handset discarded the datagrams still inside its simulated link, so listeners lost frames
  that a real network would have delivered. The port now stays open for the link's delay.
- Requests run on for up to 30 s after `duration_s`. Dividing all frames by `duration_s` would have
  doubled the rate of smoke.json, so rates and costs count only the load period.
