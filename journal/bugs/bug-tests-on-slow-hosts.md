# Tests that failed on slow hosts

The logs of the original failures were lost, so each cause below is one that could be reproduced, and may not be the only one.
CPU load alone reproduced none of the table's failures of Go tests: four test processes on two cores, also at nice level 12 beside the scenario tests.
Two faults did: a delay of each `fsync` by `strace`, and random pauses of all of a test's processes.

| Test | Reproduced with | Cause | Change | Afterwards |
|---|---|---|---|---|
| `TestLocalOverlayKeepsPromises…` | Writes of 250 ms: 2 of 2 | [The product's audit archive](bug-audit-imports-on-a-slow-disk.md). Also, the 10 s for the recovery counted from the launch of the servers, which then took 7 s to open their stores | On a host that is measured as slow, they count from the servers' first answers, as far as the measured delays explain those. The load is longer by twice the whole seconds of the first start | 2 of 3 pass; in the third, one fetch exceeded the driver's 2 s |
| `TestRunOnSeveralHosts` | Writes of 100 ms: 2 of 3 | The set-up took longer than the fixed 15 s before the start time | At least four times the measured start of a cluster | 2 of 2 pass |
| `TestStalledLinksAndServerLinkLimit` | Writes of 100 ms: 1 of 3 | It required lost frames, but the stalled group's only burst could end just after the stall began | That assertion has a second workload, with bursts of 5 s. The first keeps the others | 2 of 2 pass |
| `TestHandset`, `TestDamagedRecordingIndex…` | Pauses of up to 2.5 s: 1 of 2 each | A press ends with `no_quorum` after 2 s, and the test went on waiting for its grant | `AcquireFloor` presses again only after a measured stall of 1 s | 3 of 3 pass each; the second test repeated 7 presses |
| `TestBaresip…` | Pauses of up to 0.8 s for 80% of the time: 2 of 3 | Fewer than 50 of the 100 frames were played | The burst is repeated, at most twice, after measured stalls of 0.5 s | 2 of 2 pass |
| `failover.test.ts` | Three copies on two cores: 12 of 12 audio tests | Probably the starved pages of [K120](bug-K120-browser-tests-under-load.md): up to 12 s of audio were lost. One talker stopped capturing, which was not traced | None: its limits are the promises | One copy on two cores, as CI runs it, passes 2 of 2 |

`TestDamagedRecordingIndex…` had two more causes, which need no slow host. In 1 of 28 runs the middle third of the table held only search keys, which neither the start nor
the drain reads, so no fault was reported; it now damages the first block too. Then 3 of 32 runs showed [compaction-1](bug-compaction-1-blocked-store.md), which is fixed.

With writes of 400 ms the audit still fails: presses get `no_quorum` during elections (core-51), and fetches exceed 2 s. No rule was relaxed for that.
