# Reducing server CPU per frame

Problem: at 3 frames per datagram, small groups cost 0.75 of the best peer (target 0.5) and relays 0.22 (target 0.2). An idle
server of 300, with 40,000 handsets, used 3.4% of a core (target 2%), and the storm 32 cores (target 30).

First round, commit `8e61508`: 0.60 and 0.15. Idle cost fell a little. **The storm got 9% more expensive**, in exchange for faster grants.
[Second round](#second-round), commit `cbf212e`, on another processor: 0.51 and 0.17.

Ranges are over three runs on an otherwise idle 32-vCPU virtual machine. Variants ran side by side on disjoint cores unless
noted, so compare only within one table.

## Why a second socket

A wake-up costs as much as several datagrams ([wake-up-cost.md](wake-up-cost.md)), but a longer coalescing interval delays every hop of a
grant. Suspending it while a request is in progress does not help the first hop or a follower, which learn of the request
only by waking up. So the sender sets a flag on datagrams that can wait, and the kernel steers those to a socket that does not
wake the loop ([transport.md](../docs/transport.md#deferrable-datagrams)).

Refreshes are too rare for an 8 ms deferral to merge them. Deferring them for 100 ms would inflate the round-trip estimates and
clock bounds that they carry, so the handsets align their arrival times instead.

## Each change

Server CPU in µs per delivered frame, 3 frames per datagram. The host was contended during these two tables; percentages are
taken within a run, against the row above.

| 1 x 2,000 with relays | CPU | Change | Kept |
|---|---|---|---|
| Before, but with the AES tag | 1.64–2.28 | | |
| Deferral | 1.53–2.14 | −6 to −8% | Yes |
| And refreshes aligned to 250 ms | 1.26–1.56 | −18 to −27% | Yes |

| 100 x 10 | CPU | Change | Delay p99, ms | Kept |
|---|---|---|---|---|
| Before | 7.1–8.9 | | 45 | |
| Deferral of 8 ms and alignment, not separated | 6.0–6.9 | −16 to −22% | 49 | Yes |
| And parking up to 1,000 events/s instead of 200 | 5.9–6.7 | −3 to +6% | 49 | No |
| And deferral of 16 ms | 5.8–6.4 | 0 to −11% | 57 | No |

| 100 x 10, each alone, six runs | CPU | Kept |
|---|---|---|
| As committed | 4.9–5.6 | |
| ReadIndex to one follower first | 5.2–5.7 | No: the gain is below the noise |
| `GOGC=400` | 5.2–6.1 | No: garbage collection is under 1% of the profile |
| `GOMAXPROCS=1` | 4.9–5.2 | No: within the noise |

| Idle, 9 servers and 1,200 handsets on mobile links | Percent of a core | Kept |
|---|---|---|
| Before | 1.57–1.80 | |
| Deferral alone, with exact timers | 1.73–1.83 | |
| Deferral, and alignment to 250 ms | 1.33–1.72 | Yes |
| Alignment to 1 s, and parking up to 1,000 events/s | 1.12–1.26 | No: bursts four times as large, and under load a press-to-grant p99 of 187 ms in two runs, against 153–162 |

The relay tag went from HMAC-SHA-256 to AES CBC-MAC of the same digest. That only took it from 9% to 7.7% of the profile: the cipher
is 2.2%, and the rest probably the cache miss on the child's session. The key is now stored in the subscriber; that step was not timed alone.

## The trade-off in the storm

`storm_small.json`, commits run alternately. No run had a violation.

| | `783ef3e` | `8e61508` |
|---|---|---|
| Server cores | 2.25–2.36 | **2.49–2.66** |
| Press to grant p50 / p99, ms | 140 / 177–203 | 137 / **171–176** |
| Press to ear p99, ms | 368–389 | **359–367** |
| Slowest press to grant, ms | 713, 717, 719 | 648, 700, 8,037 |
| Missed bursts of 81,000 | 1–9 | 3–5 |
| Longest audio gap in a failure, ms | 191–208 | 191–201 |
| Idle server, percent of a core | 3.0–3.5 | 2.8–3.2 |

The press that took 8 s won an idle floor. It was not diagnosed, because that run kept no history. The workload stops one controller for 8 s.

The expectation of a gain was wrong, and a workload of 9 servers without an incident showed only +2%. Deferrable datagrams do not count
toward the 750 events/s from which the loop coalesces everything, so NACKs, floor messages and a large group's frames now cause a wake-up each.
Counting them is one expression in `receiveDatagrams`. Measured beside the old behavior, on 20 s of `storm_small.json` without faults:

| Variant | CPU against the old behavior | Press to grant p50, ms |
|---|---|---|
| Old behavior | | 140–142 |
| Count deferrable datagrams | 0 to −2% | 140 |
| Count them, and coalesce from 500 events/s | −2 to −5% | 142 |

Neither is committed: the delay targets rank above CPU, and the old p99 exceeded 200 ms in one run.

## Second round

The raw numbers of these attempts were lost. The figures come from commit messages and notes, and are approximate.

| Change, each alone | Gain | Cost | Kept |
|---|---|---|---|
| Prefetch subscribers, sessions and ciphers, which leave the cache between batches (`7638e47`) | 7 to 10% of the CPU for small groups | Assembly for two architectures | Yes |
| Renew a blocking loop's time slice, which the runtime preempted 50 times per second (`2f11110`); stop Pebble's 100 ms ticker (`05311fc`) | Together 7% under load and 20% when idle; the idle gain is attributed to the ticker | The first attempt left the runtime's timers unserved | Yes |
| Pace garbage collection by the live heap (`6e40d32`) | 116 to 90 MB at ten times the load per server | More collections | Yes |
| Huge pages for the heap (`6e40d32`) | 3 to 4% of the CPU | | Yes |
| Deferral of 12 ms instead of 8 (`501952e`) | 8% of the CPU for small groups | Up to 4 ms; no more lost frames in simulation | Yes |
| Single-frame batches share an acknowledgement (`865d506`) | 7% of the datagrams of a group of 10, at 1 frame per datagram | A failure is detected as late as at 3 frames | Yes |
| Profile-guided optimization | None | | No |
| Always 4 frames per datagram instead of 3 | A quarter of the frame datagrams | 61 lost frames against 24, in 111,000 simulated pairs | Only after a burst's first 12 frames ([overload.md](overload.md)) |
| Redundancy instead of NACKs (`f1c5d6d`) | See [loss-repair.md](loss-repair.md#redundancy-against-nacks) | | No |

The peer benchmark does not confirm the sum of these gains. It ran on different machines before and after, and on the second one
Mumble is relatively more expensive, which explains much of the better ratio. Medians for 100 x 10:

| | `166a693`, EPYC model 1, Linux 6.18 | `cbf212e`, EPYC model 17, Linux 7.3 |
|---|---|---|
| Ringtalk over the best peer, 1 and 3 frames | 0.56, 0.60 | 0.54, 0.51 |
| Bare `sendmmsg` over the best peer | 0.49, 0.30 | 0.43, 0.26 |
| Ringtalk over bare `sendmmsg` | 1.16, 1.96 | 1.13, 1.84 |

For 1 x 2,000 at 1 frame the last ratio rose from 1.14 to 1.26. The two commits were not run alternately in this benchmark, so
machine and code cannot be separated.

## Fewer packets: each idea alone

Simulated at `cbf212e` with `ringtalk sim --stub-cryptography --workload`: `steady.json` at half its size (15 servers, 2,000 handsets),
seeds 1 to 3, about 90,000 pairs per row. Traffic is the servers', per listener-frame. Delays are means over the seeds. No run had a violation.

| Variant | Datagrams sent | Received | Bytes sent | Frame delay p50 / p99, ms | Press to ear p99, ms | Missed pairs |
|---|---|---|---|---|---|---|
| **Default: adaptive, direct, piggybacked** | 0.362 | 0.131 | 123 | 277 / 301 | 338 | 1 |
| 1 frame per datagram | 1.106 | 0.170 | 173 | 243 / 258 | 329 | 0 |
| 2 frames | 0.611 | 0.123 | 134 | 262 / 278 | 334 | 0 |
| 3 frames | 0.434 | 0.126 | 121 | 276 / 287 | 341 | 0 |
| 4 frames | 0.358 | 0.132 | 122 | 277 / 308 | 344 | 0 |
| 6 frames | 0.271 | 0.113 | 114 | 281 / 336 | 371 | 0 |
| Home server | 0.588 | 0.365 | 188 | 273 / 295 | 330 | 0 |
| No piggybacking: one message per datagram | 0.362 | 0.133 | 122 | 277 / 301 | 339 | 1 |

- Larger batches use up the time for repair: the delay's tail grows. These runs are too small to show a difference in missed bursts.
- Piggybacking saves under 1% of the datagrams on this workload, and costs no delay. Two messages for one session are rarely due in the same
  iteration of the loop. The variant was a local edit that flushes before each message in `Session.SendWithOptions`.
- A home server doubles the servers' datagrams, sent and received together. [media-topology.md](media-topology.md) has the CPU time.
- Redundancy is compared in [loss-repair.md](loss-repair.md#redundancy-against-nacks).
## What remains

Profile of 100 x 10 after the first round (perf, loaded machine): `sendmmsg` 52%, handling frames 9%, Go scheduler and monitor thread 9%,
AES-GCM 7%, Raft messages 3%. With the default packetization, 0.5 needs another tenth. Larger batches do not help that ratio:
the peers gain as much, and floor control and refreshes stay the same.

Not tried: slower heartbeats, which would detect a silent failure later.

## Moved from docs/cost.md

Each run lasts 60 s with 18,000 handsets, at commit `3f80ad7`. The first release, `69fb68a`, ran at the same time on the other half of the
machine. It does not record, admits every press, and has its own checker, which found no violation.

```sh
benchmarks/capacity.sh 1 '.servers=3|.sites=3|.handsets=18000|.groups.count=1800|.talk.requests_per_s=260' 13
```

| | Target | 260 presses/s, run 1 | Run 2 | Run 3 | 330 presses/s |
|---|---|---|---|---|---|
| Listener-frames/s | | 360,000 | 361,000 | 362,000 | 422,000 |
| Cores used; first release | | 1.74; 1.78 | 1.58; 1.60 | 1.63; 1.68 | 1.83; 1.86 |
| Datagrams per listener-frame; first release | | 0.53; 0.55 | 0.53; 0.55 | 0.53; 0.55 | 0.52; 0.55 |
| Presses refused as `overloaded` | 0 at 260 | **79** of 15,680 | 0 | 0 | 10 of 19,846 |
| Admitted bursts missed; first release | 0.01% at 260 | **0.034%**; 0.036% | **0.023%**; 0.006% | **0.012%**; 0.005% | 0.021%; 0.019% |
| Violations | 0 | **9 P3** | **1 P3** | **3 P3** | **2 P3** |
| Press to grant p99, ms; first release | | 175; 215 | 172; 201 | 171; 197 | 174; 229 |

A one-core server begins to refuse presses between 120,000 and 140,000 listener-frames/s. A listener-frame costs 4.3 to 4.8 µs here, less than in a
large ring, whose lightly loaded servers spend most of their time on wake-ups. **The target of twice the first release's load per core is missed**:
both cost the same. Half of the time is in the kernel.
