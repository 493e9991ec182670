# Bytes behind a stall

This amends the budgets of [repair-policy.md](repair-policy.md).

Problem: lte_trace had 87 violations per run and lte_with_loss 178, against targets of 24 and 91. Each is a loss of more than 200 ms beyond
what the link forces. After a stall of 1 to 2 s the trace passes about 80 kB/s, so 16 kB of anything but audio make a violation.

## What was in the queue

We logged every message of single handsets around such stalls, and then removed one source at a time (lte_trace, three seeds).
A talker's stall counts once per listener, so that column is coarse.

| Removed | Violations from a listener's stall | From a talker's |
|---|---|---|
| Nothing | 183 | 82 |
| Answers to NACKs | 53 | 58 |
| Catch-up | 80 | 105 |
| Repetitions of a burst's start | 107 | 116 |
| The talker's repetitions | 179 | 17 |

The logs also showed three faults:

- Each old grant that left a queue triggered a renewal, to every parent: 28 requests in 8 ms.
- Each queued repetition of a burst's start got its own acknowledgement.
- A stall longer than 300 ms looked like the end of live audio, so a download asked for 24 chunks instead of 8.

## Options

Violations per run, four seeds. All rows but the first have those three fixes.

| When the budget shrinks, and to what on the downlink | lte_trace | lte_with_loss | `TestLossAfterAStallCostsNoFrame` |
|---|---|---|---|
| Never | 87 | 178 | Passes |
| After a stall of 100 ms, to 2 kB | 22 | 70 | **11 frames lost** |
| After a stall of 200 ms, to 2 kB | 56 | 118 | Passes |
| When stalls outweigh losses (two weightings), to 2 kB | 36, 37 | 88, 88 | Passes |
| After a stall of 100 ms, to 6.3 kB: chosen | 25 | 73 | Passes; 5 kB loses 6 frames |

The rules that wait for more evidence probably lose because most violations are a handset's first long stall, and only the short ones precede it.
The talker and the repetitions of a burst's start keep 2 kB. No test covers an outage of the uplink just after a stall.

The price is in the catch-up: its p99 on lte_trace rose from 1,881 to 2,039 ms. A window of 3 chunks gave 18 violations and 2,139 ms.
An idle window of 36 chunks regained nothing. Live audio ranks higher.
With server faults it was 1,889 ms before this change, and 2,109 ms with one site killed and another isolated; neither was repeated.
