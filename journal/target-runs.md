# The target on separate machines, with fewer datagrams

Session 2 of the bug round. The questions that one machine cannot answer:

1. Does a probe under load find generator hosts that keep a run of `target.json` valid, or does the generator's own work make it late? Three eighths of the target answer that.
2. Do 24 shared hosts carry the target's steady talk without a refusal, and how many does its surge need?

## Method

The layout and the columns are those of [time-breakdown](time-breakdown.md): three servers on each host of eight vCPUs, taken as they came. **The generator hosts were selected.** Half as many again as needed
ran a probe for 20 s, in which six threads each worked for 1 ms in every 2. Those with the most steal time and lateness were replaced by the rest. Each generator ran five loops. The limits of validity are unchanged.

## Runs

| Code, size | Generator hosts kept; the worst lag p99, ms | Server hosts' steal, cores | Refused in steady talk | Missed |
|---|---|---|---|---|
| f218fac5, three eighths | 12 of 21; 23, **valid** | 2.4 | 772 by 30 s, a third of the presses | 69% |
| With placement, sparse heartbeats and no steal time as load; three eighths | 12 of 18; not known | 1.0 | 22 by 30 s | Not known |
| 5c4f4ab6, full | 33 of 50; **4,765 and 79**, and at most 20 on the other 31 | 0.6 | None | 63% |
| 50b1b9a9, full | 30 of 55; **57**, and at most 8 on the other 29 | 0.4 | None | 50% |
| 942e055b, full, on the same hosts | 27 of those 30; 17 | 0.5 | **1**, by a server at a load of 1.02 | 47% |

**No full run is valid.** In the last two, one of the 24 server hosts got no answer within 5 s when it asked for the tree of the group whose controller was to pause. In the last, the controller's own host did
pause it on time. We left the rule as it is. Asking only for the group's range would probably avoid that query's fan-out. The probe of the last two lasted 40 s, and the server hosts ran it too, without a selection.

The second run's histories exceeded the size that one fetch takes, and we had given the cluster back before we noticed.

**The probe finds the hosts that stall now, and not those that will.** The worst host of the third run had 0.2% steal time in the probe, and half of its time from 80 s later. It then stood still for 4 s.
Three of its talkers recorded the end of their expired leases only when it ran again, which the checker reports as overlapping holds (P1). No superseded frame played. The generator's own work made no host late.

Steal time on these hosts is mostly the wait of an idle vCPU for its wake-up. In the first run it was 1.7 cores when idle, and 1.6 during the return, when the servers used 3.3. Admission had counted it as load.

The third run showed two further faults. The return saturated every server's main loop while its host had 1.8 idle cores ([priority](priority.md)), and 47 servers took the surge's delays for a limit of their links,
and refused presses until the end ([larger-batches](larger-batches.md)).

## Where the time goes

The last run. Host times are mean cores of a server host's eight. *Send* is the servers' system time, the tunnel and soft interrupts.

| Phase | Listener-frames per second, millions | Datagrams; µs for each | Compute | Send | Disk | Stolen | Idle | Sent per host and second; dropped by its tunnel |
|---|---|---|---|---|---|---|---|---|
| Steady talk | 1.35 | 1.01; 21 | 0.8 | 1.2 | 0.10 | 0.5 | 4.6 | 34,000; 0.1% |
| A site is lost, first 10 s | | | 1.2 | 1.2 | 0.10 | 0.4 | 4.5 | 32,000; 0.7% |
| Without that site | 0.68 | 1.38; 33 | 0.65 | 0.9 | 0.05 | 0.35 | 5.5 | 26,000; 0.1% |
| 23,300 handsets return, 65 to 71 s | 0.81 | 2.86; 101 | 2.5 | 2.0 | 0.16 | 0.5 | 2.2 | 57,000; 1.4% |
| The surge, 71 to 83 s | 1.71; at most 2.07 | 1.89; 44 | 2.2 | 2.1 | 0.17 | 0.4 | 2.5 | 76,000; 7% |
| Afterwards, with a pause and a drain | 1.44 | 1.36; 33 | 1.5 | 1.6 | 0.12 | 0.4 | 3.7 | 52,000; 1.2% |

The limits of a listener-frame are 0.5 datagrams and 2.5 µs. At 4748f21e the whole run needed 2.2 and 64, and now 1.5 and 38, on hosts with less than half of the steal time.

| Event | Limit | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| 70,000 handsets connect (27 generator hosts, from their start) | 28 s: the groups, and the ramp | 29.1 s | 29.6 s | 30.9 s | Not traced |
| 23,300 handsets return | 1.3 s | 1.5 s | 4.1 s | 15 s; p99 5.9 s | Not traced; handshakes wait for the processor time that calls leave |
| The drain | | | | 32 s | Not traced |

| Request | Limit | p50 | p99 |
|---|---|---|---|
| Press to grant | 116 ms | 196 ms | 1,203 ms |
| Press to ear | 217 ms | 373 ms | 1,294 ms |
| Release to grant | 187 ms | 577 ms | 4,289 ms |
| Capture to playout | 101 ms | 263 ms | 339 ms |

## What stands in the way

- **The surge needs about 42 of these hosts** (estimated). By the earlier estimate it asks for 3 million listener-frames per second. Steady talk sends 0.61 datagrams for each, and a tunnel drops over 1% from 50,000 per second, so we allow 45,000.
  That leaves nothing for a return at the same time.
- **Admission lets the hosts pass that rate.** The drops of 7% then cause repairs: per server, NACKs rose from 500 to 1,800 per second. The processors were a third idle, and 34 servers set a limit for their links, at half of the rate that they had carried.
  With more presses admitted than at 4748f21e, the violations rose from 18,003 to 30,113. Admitted bursts lost audio, 31 holds ended, and 128 presses got `no_quorum`, 125 of them in or after the surge.
- **The return itself now refuses 3 presses with `no_quorum`, against 87 in the third run**, but played frames still fall by a quarter for two seconds.
- Refusals continued for 27 s after the surge, at a falling rate.

The runs of this entry cost 170 core-hours.
