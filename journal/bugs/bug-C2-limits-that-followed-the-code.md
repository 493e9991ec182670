# C2 (K102 to K106, K122): tests that passed by their seed, or followed the code

Found by reading the journal and the history.

| ID | Measured | Result |
|---|---|---|
| K102 | Seeds 1 to 30 give 1.82 to 2.18 times the traffic; five exceed 2 | **Open.** The mean must be below 2 and each seed below 2.5. The limit of 2 for each seed is expected to fail. The presence table no longer has a random source of its own |
| K103 | First 4 s: 2.99 to 4.06. Next 4 s: 1.82 to 2.09, so that limit held by its seed too | **Open**, with the same 30 seeds and the limit of 2 expected to fail |
| K104 | 4.8 NACKs per pair | **Open.** The lower bounds of the stall test are back. 125 bytes, 60 datagrams, 2.1 NACKs and 7 NACKs per replica are expected to fail. The congestion of 1 s stays replaced: that case asserted the bug that c4ea6f5 fixed |
| K105 | 5 of 40 seeds failed | The test was wrong. In four, a run of losses outlasted a press, which the checker counts as 11 misses and the servers, rightly, as one failed press. In one, the sampled loss rate was 14%. It now runs 20 seeds, compares the failed presses too, and requires the mean rate within 0.02 instead of one seed's within 0.04 |
| K106 | `test/upgrade/run.sh` from f440436: 825,497 frames, none lost, no violation | The audit excuses nothing in an upgrade. The excuses were for e83e423, which is no longer the previous release |
| K122 | | Both copies have the start time of the grant's ticket, so the test requires equality again. Datagrams that overtake a handshake now count as `unknown_session` (`TestDatagramsThatOvertakeAHandshakeAreNoOverload`), so a starting cluster must again have no `overloaded` drop |

**Failed attempts** for K102 and K103, as the largest ratio of 30 seeds at busy servers and in the first 4 s:

| Change | Busy | First 4 s |
|---|---|---|
| None | 2.18 | 4.06 |
| `escalationDelay` of 160 instead of 130 ms | 2.16 | 4.05 |
| `minimalInterval` of 240 instead of 160 ms, which is more than one copy covers | 2.02 | 3.96 |

The rest of the traffic is the repair of silences that may be losses. Less of it is a trade against P3, and so was left to work on speed.

## K107

The audit in `go test` ignored six rules on every host. It now measures the host beside the servers, and ignores them only after a timer was 50 ms late
or a synchronous write took 100 ms. 24 of 24 runs on a host with a load average near 100 had no violation, with timers up to 81 ms late.
With a player that drops every 50th frame, which the bound of 25% accepts, the test fails with `audio_loss`.
