# Using several cores, and the cost of one

Problem: a server's event loop used one core, and a busy library loop took a whole processor from its application.

Real processes, with `benchmarks/capacity.sh`: groups of 10 on the storm's network. Profiles were taken on a loaded host; throughput
on a separate 32-vCPU virtual machine (AMD EPYC), whose speed varied by up to a third between sessions of measurement.

## Roofline

Profile of one of three servers, on one core, at about 100,000 listener-frames/s, with recording:

| Part | Share | Can leave the loop |
|---|---|---|
| `sendmmsg`, which on loopback includes the receiver's kernel path | 33% | Yes |
| Sealing | 3% | Yes |
| Store, archive, collector, runtime | 22% | Already on other goroutines |
| `recvmmsg` and opening | 6% | Not built |
| Frames 10%, Raft 12%, floor 3%, NACKs, subscriptions, timers | 36% | Only with a loop per shard of groups |

With everything else free, `sendmmsg` allows three times today's load on one core. With workers the loop keeps 42%, which
allows 2.4 times the load of one core on any number of cores. No single function of the loop is above 3%, so tuning does not change that.
A loop per shard was not built: a handset's session, the overlay and the store are shared by all groups.

## Each change

| Change | Result | Kept |
|---|---|---|
| Workers seal and send. One server, no replication | 179,000 listener-frames/s on one core, 356,000 on two; four carried all 381,000 offered. One run each | Yes |
| `GOMAXPROCS=2` on one core, so that the loop can block | 158,000 against 179,000, and 1.3% of admitted bursts missed against 0.1%. One run each | No |
| The heap may grow by 150% while collections are under 30 s apart | With the previous row undone, marking fell from 14% of the profile to 5% | Yes |
| Coalescing for 8 ms instead of 4 above 45% utilization (`1fbbc10`) | 357,000 (329,000 to 389,000) against 355,000 (341,000 to 388,000) on three servers, and 10 ms more per grant | No |
| A library loop parks and sleeps through the runtime | It releases its processor | Yes |

## A regression

Three changes, harmless apart, made a single core miss up to 27% of its admitted bursts: the loop slept on a runtime timer when it had
no reserved processor, read 64 datagrams per queue, and yielded at every iteration once it had been busy for 10 ms. During a collection each yield
gave away a time slice, so a queue was read at about 3,000 datagrams per second, and the ordinary one shed 9,000 datagrams. The
simulator has no collector and showed nothing. The loop now yields once per 10 ms, a server sleeps in a system call again, and shedding starts
after 400 ms instead of 100. That explanation is from the code and from drops that coincided with collections; the three fixes were not measured apart.

The cost of removing `runtime.goyield` was not measured alone. In the profile of 100 groups of 10 the loop parks, and never reaches that code.

## Beside the peers

100 groups of 10 at 4 frames per datagram, on a loaded host. Today's code cost 0.72 of the best peer in two runs (5.3 and 6.1 µs per frame),
and 69fb68a 0.49 in one between them (4.1 µs). Bare `sendmmsg` is 0.30 to 0.34, so the goal of 0.4 leaves a quarter of that for everything else.
Side by side, two runs each, in µs per frame:

| Commit | Adds, among others | CPU |
|---|---|---|
| `37dd480` | | 3.7, 4.3 |
| `31abf9e^` | Recording, alarms | 4.1, 4.7 |
| `31abf9e` | Admission, five queues, workers | 4.0, 4.8 |
| `4796fa8^` | | 4.4, 5.0 |
| `4796fa8` | The rebuilt media path | 4.4, 4.7 |

## Open: real servers at their limit lose audio

The runs in docs/cost.md were made after those three fixes, on a quiet machine. No hold was lost (P8 had no violation), but 1 to 39% of the admitted bursts
were missed, and in three runs presses got `no_quorum`. On the same kind of machine, 69fb68a did better below its own collapse:

| Presses/s | 69fb68a: listener-frames/s, cores, missed | Before the three fixes: admitted bursts missed |
|---|---|---|
| 260 | 354,000, 1.53, 0.003% | |
| 330 | 406,000, 1.91, 0.69% | 0.44% |
| 450 to 500 | 493,000, 2.42, 3.2% | 27% |
| 1,200 | | 2.7% |

So the fixes did not remove the loss, and its cause is not established. `1e3d54e`, with the earlier media path and 256 datagrams per
audio queue and iteration, missed 0.04%, 1.7% and 1.7% at 400 presses/s with 15,000 handsets. Untested suspects: the read limit of 64, which gives NACKs the
same share as frames; shedding, which also drops probes and so causes failovers and handshakes; NACK volleys of the rebuilt media path after a
collection; and a start-up cost of a burst on real servers above the factor of two.

One side-by-side attempt at the first two suspects was invalid, because all three generators fell over 300 ms behind. In it, read limits of 64 and of
256 had no P8 violation, and a limit of 1,024 without shedding had 140.
