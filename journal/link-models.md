# Link models and their bounds

## Problem

The benchmark counted loss bursts in packets. Sending more copies therefore ended a burst sooner, which no radio does, and
the repair schedule had been tuned to that. Recorded LTE links instead stall for hundreds of milliseconds and then deliver
their queue. Servers in the simulator had no CPU limit, and no handset was behind a NAT.

## Decisions

- **One model for both drivers.** `netem.Access` takes a time and a size and returns delays, so the simulator and the
  load generator differ only in their clocks. The simulator passes a datagram through it in an event of its own. Computing
  the delay at the send time, as for `netem.Link`, would show a stateful link its datagrams out of order.
- **Schedules depend on seed, handset name and time.** The history carries the model and one seed per handset. Listing the
  intervals instead would take about 0.5 records per second and handset for outages, and far more for a trace. The traces
  themselves are in the history, so that `check` needs no other file.
- **A symmetric NAT has real addresses** in the benchmark (`eventloop.Port.OpenAlias`). Dropping its traffic with other
  handsets would have been simpler, but would hide from the servers what they can observe.
- **A stall is not a pause.** A paused simulated host buffers 256 datagrams, which would turn stalls into loss. A stalled
  one has a server's buffer. Pauses keep the small buffer, so existing workloads are as strict as before.
- **The oracle ignores DRX and capacity.** Both depend on the traffic, and a bound must hold for every protocol. On
  `storm_cellular` the bound is therefore far below what DRX with a 320 ms cycle permits.
- **Excuses affect violations, never rates.**

Known simplifications: a datagram that waits for a DRX cycle is not released by an uplink datagram; the generator applies
the site delay after the downlink's schedule instead of before it; a filtering NAT keeps its port after an expiry.

## The released media path on these models

`ringtalk sim --stub-cryptography`, each workload's own seed, one run each. Commit a972e2f has the released media code
and the models. Commit e65b548 adds the bounds, the stricter checker and relays through NAT, with fan-out, repair and playout
unchanged. Neither fetches missed bursts.

| Workload | Commit | Missed bursts | Bound | Lost frames | Bound | Violations | Relay share |
|---|---|---|---|---|---|---|---|
| `site_isolation` | a972e2f | 5.47% (450 of 8,225) | | 4,281 | | P3 10 | |
| `storm_stalls` | a972e2f | 0.0099% (8 of 80,933) | | 66 | | None | 0.60 |
| `surge` | a972e2f | 89.0% (33,966 of 38,160) | | 2,730,044 | | P3 12,927 | |
| `storm_cellular` | a972e2f | 0.438% (353 of 80,622) | | 2,450 | | P4 9, before any excuse | 0.06 |
| `storm_cellular` | e65b548 | 0.477% (384 of 80,539) | 0.0087% | 0.0145% | 0.0004% | P3 7, P4 1 | 0.33 |
| LTE trace | e65b548 | 16.7% (2,591 of 15,544) | 9.8% | 3.11% | 1.71% | P3 1,240 | |

The LTE workload has 9 servers, 1,000 handsets, 20 ms of link delay and 20 presses/s for 60 s. Its traces are
`Verizon-LTE-short` from Mahimahi, recorded by Winstein, Sivaraman and Balakrishnan (NSDI 2013); they are not in this
repository.

- On the trace, the sampled violations are mostly loss that continues for 0.4 to 1 s beyond what the oracle excuses, for
  all listeners of a burst at once, which points to the talker's uplink.
- In `surge` the servers' queues reach seconds: press to grant has a p99 of 8.7 s, and 2,225 presses get `no_quorum`.
- In `storm_cellular`, 195 of the 353 misses are at the start of a burst, where DRX delays the first frames.

## Should the oracle count bytes?

After the media redesign, 129 P3 violations remained in a half-size LTE run, nearly all after the trace's one long stall in
each direction. Packet logs of three handsets showed that the first transmissions alone drain within 6 ms (downlink, one
group) and 115 ms (uplink) of the stall's end. Repairs, further subscriptions and copies extended that to between 225 and
750 ms. The loss is avoidable, so the oracle still ignores capacity.

## Session 2: the bound of a late generator

On a loaded host, the lost share fell below the oracle's bound. No product commit caused that. The generator recorded a stall as lasting until
five further calls on its late event loop had returned, and a late talker skips capture time (174 of 250 frames), which the bound still counted as frames.
The fault now records the hold's own period, and `floor_end` has `capture_lags`. With the test's process stopped for 150 ms at a time during the stall, it failed in 2 of 2 runs
before and in 0 of 2 after. Open: the excuses still assume one frame per 20 ms.

## Session 3: all changes together

Several changes of this session skipped these models, so its first and last code ran on each, with the seeds 9900001 to 9900003 (simulated, stub cryptography).
The simulator has no pages, so this does not cover the gateway or the page. It does not show any change by itself.

| Model | Missed, %: 4f858a84 | ab2aaacb | Violations: 4f858a84 | ab2aaacb |
|---|---|---|---|---|
| `delay_spikes` | 0.105, 0.018, 0.012 | 0.115, 0, 0.025 | 0, 1, 0 | 0, 0, 1 |
| `busy_stalls` | 8.8, 15.1, 3.4 | 11.2, 9.1, 3.9 | None | None |
| `storm_cellular` | 0.18, 0.25, 0.25 | 0.18, 0.17, 0.36 | 0, 1, 0 | None |
| `lte_trace` | 14.5, 12.3, 12.1 | 14.1, 12.4, 12.0 | 8, 10, 4 | 8, 6, 6 |

All violations are `loss_without_failure`. The one of `delay_spikes` with seed 9900003 is new; [session 4](repair-policy.md#session-4-the-violations-of-delay_spikes-and-loss_runs) fixed its cause. Datagrams per listener-frame fell by up to 4%.

## Session 4: all changes together

The seeds are 12900001 to 12900003, by the method above.

| Model | Missed, %: b532a367 | eca6324d | Violations: b532a367 | eca6324d |
|---|---|---|---|---|
| `delay_spikes` | 0.006, 0.024, 0.019 | 0.006, 0.012, 0.018 | 0, 1, 1 | None |
| `busy_stalls` | 11.4, 14.8, 24.7 | **13.0, 16.7**, 23.9 | None | None |
| `storm_cellular` | 0.17, 0.19, 0.18 | 0.16, 0.17, 0.16 | 1, 0, 1 | 0, 0, 1 |
| `lte_trace` | 13.4, 13.1, 11.4 | 13.1, 12.9, 10.6 | 4, 8, 4 | **5, 11, 10** |

**The LTE link has more violations**, of the kind of K78, and 6% more datagrams; it misses slightly fewer bursts. We did not find which change did that. The suspects are the two
that repair more under lateness (b5390257, a6cbe303), the first of which also costs `busy_stalls`.
