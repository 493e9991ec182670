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

The second run's histories exceeded the size that one fetch takes, and we had given the cluster back before we noticed.

**The probe finds the hosts that stall now, and not those that will.** The worst host of the third run had 0.2% steal time in the probe, and half of its time from 80 s later. It then stood still for 4 s.
Three of its talkers recorded the end of their expired leases only when it ran again, which the checker reports as overlapping holds (P1). No superseded frame played. The generator's own work made no host late.

Steal time on these hosts is mostly the wait of an idle vCPU for its wake-up. In the first run it was 1.7 cores when idle, and 1.6 during the return, when the servers used 3.3. Admission had counted it as load.

The third run showed two further faults. The return saturated every server's main loop while its host had 1.8 idle cores ([priority](priority.md)), and 47 servers took the surge's delays for a limit of their links,
and refused presses until the end ([larger-batches](larger-batches.md)).
