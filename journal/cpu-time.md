# CPU time of lightly loaded servers

## Problem

On `target_density.json` (36 one-core servers, 15,000 listener-frames/s) a listener-frame cost 84 to 102 µs, against 5 µs on a busy server.

A patched loop charged the process's CPU time to the cause of each wake-up. There were 11,000 per second under load and 5,200 when idle,
and **each cost 100 to 190 µs whatever it did**: the profile is flat, because every wake-up starts with cold caches. No function had over 6%.

| Cause, under load | Per second | Share of the CPU time |
|---|---|---|
| Datagrams from servers, of which 1,260 per second were pings | 3,940 | 35% |
| Other datagrams, and polls for deferred ones | 2,470 | 21% |
| The benchmark's emulated delay between sites | 1,100 | 8% |
| The gateway's periodic tasks and other calls | 650 | 7% |
| Iterations without a wait, timers, disk writes, handshakes | 2,800 | 29% |

## Roofline

36 C processes that only sleep 300 times per second on the same four cores need 20 µs per wake-up. A listener-frame needs about 0.5
datagrams at 7 µs, and at this density one batch of three frames wakes three servers for about 40 listeners: 0.03 wake-ups. That is about
4 µs, and 7 µs with the idle traffic that browsers time themselves.

## Heartbeats

| Option | Pings sent per second, 36 servers | Why not, or why |
|---|---|---|
| One exchange per pair and second | 1,260 (measured) | |
| Any datagram as a proof of life | Not built | Most pairs are idle, and a one-way datagram shows no one-way cut |
| Full rate only between a stream's servers | 630 (calculated) | Half of the pairs share a stream |
| A random sample per tick | 290 (calculated) | One failure in 50 stays unnoticed for a second |
| **Successor every 0.5 s, others every 8 s, and a flooded alert** | 290 (calculated) | Each server has one fast watcher, and its suspicion restores the full rate |

Until all of 24 simulated servers have their verdict, six instants each:

| | Crash | Inbound cut | Outbound cut |
|---|---|---|---|
| Before | 1.3 to 2.0 s | 1.1 to 1.5 s | 2.1 to 2.5 s |
| With alerts | 0.5 to 0.9 s | 0.5 to 0.9 s | 0.5 to 0.9 s |

**Cost.** A cut between just two idle servers is noticed after up to 8 s, or at its first use, as an unanswered append or call starts a probe.
A stall of 200 ms that a ping meets makes the whole ring use the former rate for 3 s, so a large ring on noisy hosts gains little: in a run of `target.json` the ring stayed alert, with 170 pings per server and second.
Rings below ten servers, and rings with a server of protocol 4, are unchanged.

Random scenarios mostly have small rings, so they also ran with the threshold set to three servers: 800 seeds without a failure, and 97 of
the 98 scenario tests of failed links. The other was [an older bug](bugs/bug-console-standby-not-refreshed.md).

Wrong at first: the echo of an answer that was 8 s old counted as a round trip, and ended the probe of a one-way cut. Discarding that echo
then broke the rule for heartbeats that cross, so both ends kept sending.

## Each change

Half of `target_density.json` (18 servers, 490 handsets) on four cores, at 5c4f4ab6, which also has the placement of pages and the rarer
refreshes. **One run each, with 30 to 50% steal time**, so the counts mean more than the CPU times. No run had a violation.

| Variant | µs per listener-frame | Datagrams per listener-frame | Context switches/s | System calls/s | Missed, % |
|---|---|---|---|---|---|
| 7d72c679 | 110 | 1.59 | 8,300 | 96,000 | 0.58 |
| **5c4f4ab6** | **55** | **0.94** | 3,600 | 22,000 | 0.09 |
| Without sparse heartbeats | 69 | 1.10 | 3,500 | 22,000 | 0.19 |
| With runtime timers for the gateway's and the keys' tasks, instead of `Loop.RepeatTask` | 64 | 0.98 | 5,000 | 24,000 | 0.10 |
| With a system call per reading of the clock, and `ppoll` before and after parking | 62 | 0.96 | 3,400 | 43,000 | 0.10 |

The number of pings fell less than the datagrams of the third row did, since 18 servers have only 153 pairs: about half of that difference is noise.
In the simulator, sparse heartbeats alone take an idle server of `storm_small.json` from 241 to 207 datagrams per second.

| Smaller change | Its share of the profile before | Timed alone |
|---|---|---|
| The file of sessions omits pages' handsets, whose sessions end with the process | 2.4%, with the other sessions' writes | No |
| A deferred queue is muted, not removed from epoll | 1.9% | No |
| Voters are counted without an allocation | 1.3% | No |
| Only as many send workers as the output needs | `futex` had 4% on hosts with eight cores | Inconclusive: four cores leave little to save |

The clock that counts suspend time has no fast path in Go. It is now the runtime's monotonic clock plus an offset, which is measured again every
100 ms and whenever the wall clock moves against the monotonic one, as it does in each suspend.

A fifth of `storm_small.json`, without faults, cost 19.0 and 19.5 µs at 7d72c679, and 20.1 and 18.7 µs now. Steal time was over 60%, so that shows nothing.

## Tried or considered, and dropped

- **Huge pages for the program text.** The kernel already maps 14 of its 18 MB that way.
- **STUN and RTCP in a queue that never wakes the loop** (a tenth of the remaining wake-ups). Not built: Chrome probably checks more often
  when the round trip varies, which the emulated page would not show.
- **Fewer Raft messages.** Grants account for 0.01 of the 0.12 Raft datagrams per listener-frame here. The rest were floor reads.
- **The allocations that rose since 7d72c679** (494 to 520 kB per burst) are spread over receipts, quality reports and registrations. No function has over 0.3%.

## What stands in the way

A fifth of the remaining time is sleeping and waking, a fifth `sendmmsg`, which on loopback includes waking the receiver, and the rest
is protocol code with cold caches. Only fewer wake-ups help. The next ones are those for pages' acknowledgements and for frames between
servers, and deferring them costs delay. One server per host would share them among three times the traffic.
