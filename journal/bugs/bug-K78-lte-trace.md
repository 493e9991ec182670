# K78: P3 is violated on a recorded LTE link

Known from the project's own runs. **Still open.**

`lte_trace` (the Verizon LTE trace, 1,000 handsets), seeds 11 to 15, one run each. The oracle misses 7.8 to 12.5% of the bursts and loses 1.3 to 2.3% of the frames. The code
misses 11.5 to 16.9% and loses 1.5 to 2.7%, so the link forces about 86% of the lost frames. One talker's stall can cause 50 violations, so small differences are noise.

| Variant | Violations of P3 | Sum | `delay_spikes`, two seeds |
|---|---|---|---|
| `f440436` | 14, 10, 68, 27, 34 | 153 | |
| Now | 28, 10, 21, 48, 40 | 147 | 0% missed (one run) |
| No repair at all | 7, 1, 2, 8, 8 | 26 | Not run |
| A smaller reserve on a queueing downlink | 25, 8, 58, 46, 35 | 172 | Not run |
| The budgets of a queueing link from the first stall on | 12, 3, 51, 32, 26 | 124 | Not run |
| The least intensity while a link stalls and loses nothing | 37, 11, 11, 39, 36 | 134 | 0.13 and 0.02%, 3 violations |
| Both of those | 11, 6, 9, 15, 20 | 61 | 0.12 and 0.07%, 1 violation |
| Queueing budgets from the first stall on, and smaller ones after it | 8, 0, 6, 26, 15 | 55 | 0.06 and 0.07% |
| The same, with the smaller ones only on a link that has never lost a datagram | 9, 0, 9, 79, 19 | 116 | 0.01 and 0.06% |
| Only that last part | 21, 5, 53, 98, 26 | 203 | 0.01 and 0% |

Repair thus causes about four fifths of the violations on this link, and saves no bursts. Every variant that halved them cost a link that both stalls and loses, so none was kept.
Nine synthetic traces with slow periods and stalls did not show the bug. One with 75 kB/s and a single stall of 1 s in 40 s does: 64 violations, and 6 without repair.
`TestLongStallsCostLittleMoreAudioThanTheLinkForces` is expected to fail.

## Session 2

[lateness-and-loss.md](../lateness-and-loss.md) removes four fifths of the violations, and says what is left.

## Session 5: seed 8302

Its 70 violations are no regression of one rule, but single stalls of talkers, each of which counts once per listener. In a rerun with 75, the uplink of the talker of the group of 120
stalled for 1.7 s. Its queue then held the frames for two parents, repairs, handshakes and renewals, and took about 170 ms to drain, so nearly every listener lost 78 to 82 frames.
Which talker meets such a stall changes with any change of timing. **Still open.**
