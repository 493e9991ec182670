# A recovery phase for long runs of losses

This amends [repair-policy.md](repair-policy.md) and [lateness-and-loss.md](lateness-and-loss.md). Figures are simulated unless stated.

## Problem

`five` is `storm_cellular` with 3% loss in runs of five, instead of outages. A run outlasts n datagrams with probability 0.8^n, and a full run of the workload has about 40,000.
No gap above 200 ms therefore needs about 60 datagrams after a loss. A trace of each datagram before each skipped frame showed where the policy had fewer:

| Cause | Datagrams that it outlasted |
|---|---|
| The listener's uplink is in a run too | About 20 NACKs |
| A link's first loss: the budget of an unknown link ends the attempts | About 35 |
| The start of a burst, where the player has no reserve | About 25 |
| A server that says it is near its capacity. On a noisy host, a tenth of the traced batches said so | About 12 |
| A crash, after which only a standby has the frames | About 10 |
| A join, or a first handshake | 12 to 30 |

## Design

Longer ordinary trains would be sent at nearly every loss, since the final phase starts before the first answer is due. So one long train, of 40 NACKs for 64 probes, comes
at the last instant that keeps the gap below 200 ms. The player computes that instant. Few episodes last until then, unless something else explains the silence:

| Other explanation | What prevents the train |
|---|---|
| The talker is late | The server answers a NACK for frames that it lacks with a probe for its newest frame. Handsets of protocol 4 ignore that |
| A queue | The latest batch was late, the link has stalled, or the intensity is minimal |
| A stalling server or process | Its reported stall, or the handset's own |
| A busy server | The link must have lost five in a row. Otherwise single NACKs ask for 15 probes each |
| Full queues that drop | Three gaps in a few seconds that lose frames select the least intensity |

## Steps and wrong guesses

| Step | Result |
|---|---|
| The train 60 ms after the last useful instant, for every frame | Gaps of 212 to 254 ms at the second frame of a burst |
| One train per parent, also at the reduced intensity, and no evidence of failures | A real run of `storm_small` on a disturbed host collapsed and did not recover. 97% of its listeners did not count as late, since drops lower the late score |
| The talker's train before its deadline | 2.4 to 3 times the talkers' probes on `busy_stalls` and on limited links. It now follows the listeners' reserve |
| No train near capacity, or after any late batch | The only violations of a real run: one talker's loss, 10 listeners |
| Every train near capacity | `busy_stalls`, 4 seeds: 3,504 missed pairs instead of 1,912 |
| No regard for late batches on a link without losses | 4.3 times the traffic in unannounced queues, against a limit of 3.5 |
| A train for a first handshake | I blamed it for the failures of `TestRingOnSharedCoresRecoversFromAConnectionSurge`. That test fails with half of its seeds without it, and the reconnection times are equal |

## Outages

With outages of 70 ms for 2% of the time, most violations were two outages with a short opening between them, in which only probes arrived: the budget was used up, or copies had ended.
A link that is known to drop now has 50 kB of surplus instead of 20, and copies for 320 ms instead of 160. Four seeds had 4 violations instead of 16, lost 13% fewer frames, and needed
no more datagrams. The two changes were not measured separately. Two of the four are starts of bursts, which a server repeats within a small budget.

## Costs

- `five` at a quarter of its size: 1.02 to 1.04 datagrams per listener-frame, against 1.015. Lossless links send nothing more.
- `busy_stalls`, seeds 7211 to 7213: 2,756 missed pairs against 2,403 without the recovery phase and the servers' answers; seeds 1 to 3 had 1,292 against 1,325.
- A link's first stall looks like a run of losses. `lte_trace` with seed 7211 has 16 violations instead of 5, nearly all in its first seconds and of 11 to 17 frames. Three runs of only those seconds
  had 17 against 15, and lost 0.6% more frames.
- An outage of 420 ms costs a listener about 66 NACKs instead of 28. K104 has thus grown for long silences; the budget of an ordinary workload holds.

## What stands in the way

A link that has shown nothing cannot be both repaired as one that drops and spared as one that queues. A run beyond about 60 datagrams still costs over 200 ms.
