# Wake-up cost of the event loop

## Problem

A warm `sendmmsg` costs 6 to 7 µs per datagram on this machine. The first loop (`unix.Ppoll`, `recvmmsg`, `sendmmsg`) reached that for a
2,000-member group, but needed 105 to 133 µs per datagram at 100 wake-ups per second with 9 copies each: 1.1 ms per wake-up. Most servers of a large
ring run at such low rates.

`perf` showed `runtime.sysmon`. Each ordinary system call wakes the Go runtime's monitor thread, which then sleeps in steps of 20 µs until it has
taken the processor from the blocked call. In this guest every such sleep costs tens of microseconds of CPU.

## Method

KVM guest, 32 vCPUs (AMD EPYC), Go 1.26. Other jobs loaded the machine (load average 4 to 113), so only figures within one table are comparable.
Variants ran alternately or side by side; ranges are over three runs.

- *Forwarder*: `go test -run '^$' -bench Forwarding ./internal/eventloop`, a process that only copies datagrams. CPU µs per datagram sent.
- *Servers*: `ringtalk bench` on a tenth of `storm_small.json` (3 servers, 400 handsets, 60 groups, 8 requests/s, 15 s) without faults, incidents
  or relays. CPU µs per listener-frame.

## How to wait

| Forwarder, 9 copies | 100 inputs/s | 500/s | 1,667/s |
|---|---|---|---|
| Ordinary blocking `ppoll` (commit 22a24b9) | 124-133 | 38-41 | 16.3-18.7 |
| Park in the runtime's network poller; raw I/O calls; timerfd | 47-50 | 28-32 | 18.5-20.6 |
| Block in a raw `ppoll`, keeping the processor | 52-57 | 20-23 | 11.9-13.1 |

Parking passes through the scheduler on every wake-up. Raw blocking avoids that, but keeps the monitor thread ticking and preempting 100 times per second,
and needs a spare processor. The loop parks up to 200 events per second and blocks above.

**A wrong belief.** After that change the monitor thread still took 37% of an idle server. `unix.ClockGettime` is an ordinary system call too, and all
three rows above include it. Reading the clock with a raw call, alone, took an idle server in a ring of 15 from 1.60-1.73% of a core to 1.15-1.17%.

## Coalescing wake-ups

| Servers | CPU | Press to grant p50, ms |
|---|---|---|
| Ordinary `ppoll`, no coalescing | 30.4-31.2 | 138-141 |
| Park or block, no coalescing | 18.5-18.7 | 139-141 |
| One wake-up per 2 ms | 17.7-18.1 | 141-143 |
| **One per 4 ms** | 15.3-15.9 | 144-146 |
| One per 8 ms | 14.1-14.5 | 154-156 |

4 ms is the default: 8 ms saves another 9% for 10 ms more per grant.

These rows coalesced from 1.5 events per interval. On a lossless network, where a server sees fewer events, that saved nothing
(10.6-11.9 against 10.9-12.2) and raised press-to-grant p99 from 10-13 ms to 13-18 ms. The threshold is now 3 events per interval. With it, and later server code,
the same workload costs 15.0-17.7 against 16.7-19.8 without coalescing, and `smoke.json` has a press-to-grant p99 of 6.4-9.0 ms.

## Smaller changes, each alone

| Change | Result | Kept |
|---|---|---|
| `IP_PMTUDISC_PROBE`, so that the kernel generates no IP identifier (7% of the profile) | Forwarder, 2,000 copies: 6.7-6.8 to 6.1-6.5 | Yes |
| No coalescing for one interval after a disk write completes | Lossless press-to-grant p99 12-16 ms against 13-18 ms: within noise | No |
| `GOMAXPROCS=1` | Servers: 18.0-18.3 against 17.7-18.1. The loop cannot block | No |
| `GOMAXPROCS=2` | Servers: 16.6-17.1 against 17.7-18.1; idle 1.03-1.10% against 1.15-1.17% | No: compaction, garbage collection and the admin API would share one processor |

Not tried: UDP segmentation offload, which needs several datagrams to one destination, and AF_XDP, which needs privileges.

## Result

| Forwarder: inputs/s x copies | First loop, no coalescing | Now |
|---|---|---|
| 100 x 9 | 105-131 | 29-36 |
| 500 x 9 | 36-38 | 14-20 |
| 1,667 x 9 | 15.3-18.8 | 9.6-9.8 |
| 5,000 x 9 | 9.3-10.4 | 7.0-7.3 |
| 50 x 2,000 | 6.5-7.0 | 6.1-6.5 |

In the last row the first loop already spent 97% of its time inside `sendmmsg`. From 5,000 inputs per second small groups are within 20% of that
cost. Further gains must come from fewer packets.
