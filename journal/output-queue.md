# One output queue, and limits that a server learns

Problem: overload must cost only new presses. It also cost audio, holds and quorums when a link's limit was not known or fell, and when servers shared cores.
Unless stated, figures are of the simulator: three servers, 1,500 handsets with 1% loss, and a surge of 16 times the presses (`surge_limited_links.json`). "Missed" is of the admitted pairs.

## What the hosts' data showed

[target-runs](target-runs.md) called the tunnel's drops gradual. Per host and second they are not: the median host drops nothing up to 130,000 packets per second, and single hosts drop 25 to 40% once they
reach their own send rate of 70,000 to 100,000. Only **outgoing** packets are dropped, after a short queue. A server measured only what it received, so it saw neither loss nor delay of its own link.
The interface counts those drops, and `simnet.Tunnel` models it.

## Design

| Part | What it does | Replaces |
|---|---|---|
| `transport/output_queue.go` | A session's datagram waits for the link, and later messages join it. Control is sent at once, and repairs only with room. The pages' deliveries wait in the same queue | The forwarder's deferral of batches, and its checks of the link before a repair |
| `transport/link_monitor.go` | A delay that handsets and a server have in common, above their usual one, slows the output at once | The least of eight delays as the link's estimate |
| `admission/drop_limit.go`, `contention_limit.go` | The interface's drops, and late timers on shared cores, set limits that grow back | |
| `growthShare` | The overhead of new bursts counts before its median follows | |

## Results

| Case | Before | After |
|---|---|---|
| Nine servers, three per tunnel; a site and a third of the handsets return, then a surge | 69% missed, 22 holds ended, 213 `no_quorum` | 18%, 0, 0 |
| One fan-out server's link falls below its burst, 15 seeds | 15% missed (seed 1) | No miss in 11 seeds; 4 to 12% in the others |
| Rolling restart on links of 1,200 packets/s | A gap of 220 ms with seed 1 | One gap of 201 ms in 60 seeds |
| 12 servers on three cores, a surge | 90% missed, 466 `no_quorum`, no recovery | 40 and 52%, 41 and 79; normal 8 s after its start |
| 12 real servers on one core | 65% missed, no refusal (invalid run) | 2.7%, 77 refusals; with [repair-collapse](repair-collapse.md), not measured apart |
| All links halve during the surge | 28 and 40% | 34%: **no gain** |

A surge on a known limit was no collapse before either. Real runs on quiet cores, one each, steal time under 0.1 cores:

| Limit | 6884378c | With the queue |
|---|---|---|
| Links | 1.0% missed | 0.3 to 1.3% |
| Links, half of the handsets pages | 1.0%, two violations | 0.6 to 1.9%, at most one |
| Three servers on one core | 0.5%, three violations | 0.1 to 0.5%, at most four |
| The same with pages | 0.1% | 0.1 to 0.7% |

## Wrong guesses and failed attempts

- **The queue makes the reduced repairs unnecessary.** Without "near capacity" from half of the capacity, 21% were missed instead of 0.4%. One late batch of a talker makes each listener send nine NACKs.
  They arrive at 6,000 per second, and no output queue reaches them. What handsets send decides a collapse, so the early flags and `usableShare` stayed.
- **More probes per NACK at that intensity.** They exhausted the repair budget, and the copies behind them were dropped: 5.6% missed instead of 0.9% at 3% loss. Probes now get a quarter of that budget.
- **An early first NACK, with seven probes.** At 3% loss and a load of 0.7 it missed 0.4% instead of 1.6%. In a surge on full processors it missed 7 to 10% instead of 3%, and on real servers twice as much. Not kept. It needs a third level of load in the batch's flags.
- **Full repairs for talkers only:** 3.9% instead of 1.1%.
- **No repair budget below 90% of the processors:** 10% missed, because a sample is 250 ms old.
- **No fifth frame per batch:** 2.1% instead of 3.4% on processors and 0.6% instead of 0.7% on links, within the spread of four seeds, for 5% less traffic carried. Not changed.
- **A fixed threshold of 12 ms for the link's delay** took a jitter of 20 ms for a queue about every 20 s. A false cut holds frames for 120 ms, so it is not harmless.
- **A cut to a share of the offered rate** left the link full. The carried rate must include the time that the queue's growth takes.
- **A limit from the interface's packets in both directions** was 1.5 times too high after a return, whose traffic is mostly incoming.
- **A baseline's collapse** with pages on limited links, 47% missed, came from a disturbed host. On quiet cores it missed 1%.

## What stands in the way

- When all links halve, NACKs, probes, repeated requests and `Subscribe` messages alone exceed them within 250 ms, before the flags arrive. The server cannot hold those back.
- Bursts that were admitted before an unknown limit showed itself last for seconds. The queue saves at most a third of their datagrams, since frames may wait only 120 ms.
- The pages' own repairs and TCP are counted, but do not wait in the queue.

## Short saturations of a processor

In a surge on servers of 6,000 datagrams per second, the load read 0.83 while they ran at 0.92, and one wave of NACKs then saturated them for a second or two. Four seeds each, mean of the missed pairs:

| Variant, each by itself | Missed | Listener-frames per second |
|---|---|---|
| None; `growthShare` was 0.35 of the startup term | 3.4% | 18,000 |
| The growth of the bursts counts as load | 0.7% | 19,100 |
| No probes while a full server's timers are late | 0.9% | 20,500 |
| Such a server reports a backlog | 1.3% | 19,200 |
| **The first two** | 0.5% | 20,200 |
| All three | 0.6% | 20,300 |

Leaving ten datagrams per handshake out of the load (K24) cut the refusals after a restart of all servers from 83 to 36, and raised the violations of P3 from 48 to 122. It was not kept.

## Real runs of the final rules

Seeds 21, 22 and 23, four runs side by side on 20 cores, with 0.01 cores of steal time. All were valid, no hold ended, and no alarm took over 450 ms.

| Limit | Missed | Violations |
|---|---|---|
| Links | 0.4, 0.4, 1.2% | 0, 0, 1 |
| Links, with pages | 1.5, 0.8, 0.5% | 1, 0, 0 |
| Three servers on one core | 0.8, **10.3**, 0.1% | 2, **177**, 1 |
| The same with pages | **4.6**, **8.2**, 0.4% | **51**, **190**, 0 |

The worst run without pages granted 213 presses in the surge's first second, since each idle server assumed the whole core, and gave four presses `no_quorum`. The two with pages each lost their audio
in one episode of 1.5 s in the middle of the surge, in which the servers' processor time rose from 0.65 to 0.9 cores or more. Repeated beside 6884378c, the same three seeds missed 0.2, 0.6 and 0.3% with 0, 0 and 1 violations,
against 2.6, 3.1 and 0.6% with 32, 10 and 0 (0.04 cores of steal time). Both versions have such episodes, in about one run of three. Garbage collections are the suspected cause:
each marked for 0.4 to 0.85 s, and two of the three servers often began theirs within 10 ms of each other.

## Attempts at the issues that remain

| Issue | Attempt | Result |
|---|---|---|
| K51, K52 | The queue and the early cut; a wait of 60 ms instead of 120; fewer probes of talkers | Their tests still fail. With 60 ms, 40% missed and four `no_quorum` |
| capacity-3 | The cut also below 2,000 packets/s, if the link never carried twice as much | 5 of 12 seeds still lose audio. In the worst ones, jitter has kept one server's trains from confirming any limit |
| K93 | Eight probes per NACK at the reduced intensity | The longest gap was still 279 ms |
| K103 | The queue | 2.4 times the traffic. Its servers know no limit, and announce nothing |
| fix-130 | Frames to a listener with a round trip of 200 ms or more bypass the queue | A mean of 62 violations instead of 17 |
