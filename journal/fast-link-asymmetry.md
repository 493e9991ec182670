# The age of frames on fast asymmetric links

## Problem

A link's asymmetry was ignored up to a round trip of 100 ms, which is an error of up to 50 ms per link against a margin of 15 ms.

## Options

| Option | Why not, or why |
|---|---|
| Always the bound | Not built. It counts each link's whole round trip, so two symmetric links of 100 ms each way would play nothing. They work today |
| The wall clocks on every link above 14 ms, and the bound if they are provably wrong | Built and undone. It gave at most 7 ms per link also with grossly wrong clocks, but had the cost below, and three existing tests failed: lost repairs with a clock error of 45 ms, and pauses of 73 and 128 ms when the bias changed |
| **The wall clocks on every link above 14 ms, if they may be right** | It fixes the reported case. The least of the present error and the last two observed ones counts, so a link that becomes faster causes no step |

K90, audio-2 and handshake-1 stay open, audio-2 also on fast links (up to 468 ms). In the first two, the messages and clocks of the asymmetric link equal those of a symmetric link whose audio is in time,
so only silencing both would fix them. In handshake-1 the link has heavy jitter and few samples; no fix was tried. A page's own link to its gateway was not examined.

## Cost of the bound

Simulated, one seed each; servers' wall clocks are wrong by up to 40 ms. The second figure is that of the undone option, with the detours and other commits of that hour.

| Workload | Missed pairs | Violations |
|---|---|---|
| `delay_spikes` | 1 → 4 | 0 → 0 |
| `busy_stalls` | 671 → 776 | 0 → 0 |
| `storm_cellular` | 196 → 283 | 1 → 1 |
| `lte_trace` | 1,758 → 1,905 | 14 → 17 |

