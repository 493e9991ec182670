# seeds-1 and C3: tests that fail now and then

## Scripted scenarios

Each ran only seed 1. All were run with about 10 other seeds, at two commits, and most of those that failed with 20 to 60. About five tests fail with any one seed,
so any change of the product can fail a test that it does not concern. `-seed` now selects another seed.

| Test | Failing seeds | Failure | State |
|---|---|---|---|
| `TestTalkerLeavesAReplicaThatFallsBehind` | 15 of 20 | Up to 3.6 s lost (P3) | Fixed with bd9d882; runs 20 seeds, and 300 passed |
| `TestQualityCountsSurviveRegistrarCrashAndClose` | 6 of 20 | An interval is forwarded to a dead registrar (K25) | Fixed; likewise |
| `TestReopenedIncidentReportsNoEarlierBurstAsMissed` | 3 of 60 | False notices | Fixed: [seeds-2](bug-seeds-2-stale-membership.md) |
| `TestQueueThatGrowsQuickly…`, `TestOnlyTheBurstsOfEachJoin…` | 4 of 20, 8 of 60 | Up to 18 frames lost; an extra notice | 100 seeds pass at 76db853; the cause was not traced |
| `TestFanoutServerFailureDuringSilentHold…/300ms` | 8 of 20 | 51 or 52 frames lost, above the 1 s of P3 | Fixed: [F9](bug-F9-audio-seeds.md) |
| `TestJoinsSucceedWhenFanoutServersHaveFailed` | 8 of 20 | Five or more joins take over 600 ms | 150 seeds pass with the fixes of core-12 and K71 |
| `TestOutageThatEndsBeforeTheDeadline…/uplink`, `TestOutageAtTheRelease…`, `TestAsymmetricDelay…` | 14 of 60, 3 of 60, 4 of 20 | 1 to 8 frames lost, within P3 | **Open** |
| `TestLastRepairRounds…`, `TestFullDisksRefuse…`, `TestPreemptionWaits…` | 6, 5 and 4 of 60 | 30 NACKs; not stored within 3 s of free space; 622 ms | **Open** |

`TestScenariosPassWithEverySeed` searches a failing seed for each open row, and is expected to fail. No fix of these was tried.

These also failed, too rarely or too slowly for that search, and were not traced:

- `TestSlowLinkOfOneServerCausesNoRefusal/jitter_and_loss` (3 of 20): a false `no_quorum`, as in K14.
- `TestJoinThroughSiteThatWasIsolated…` (2 of 20): a join takes over 1 s. [Since fixed](bug-seeds-1-join-ignores-standby.md).
- `TestRepairAfterRelayDeparture…` (5 of 20): 482 to 487 datagrams, against 480.
- `TestCutOffSiteIsLeftOut…` (2 of 5), `TestFanoutServerFaultLosesNoFrame` and `TestDownlinkLossDuringTakeover…` (1 of 5): 15 frames lost, a gap of 207 ms, and 3 frames lost.
- `TestSenderReportsAlarmPastPartition…` (2 of 60), `TestSlowPathsGetSmallerBatches` and `TestLargeGroupIsRefusedForTheLoad…` (1 of 60).

## Session 4

The four scenarios of the expected failure ran with seeds 2 to 201. No seed violated a promise.

| Test | Failing seeds | Failure | Now, with seeds 1 to 15 |
|---|---|---|---|
| `TestOutageThatEndsBeforeTheDeadline…` | 32 | 1 or 2 frames lost | Each seed keeps the promises and loses at most 20 frames in all, and the median loses none |
| `TestOutageAtTheRelease…` | 12 | 1 to 8 frames lost | The same |
| `TestAsymmetricDelay…`, downlink of 300 ms | 10 | 1 to 7 frames lost | The same |
| `TestLastRepairRounds…` | 19 | 29 to 31 NACKs, against 28 | The median has at most 28, and each seed at most 34 |

Each scenario puts frames just before their deadline. The new tests permit a small loss with seed 1, which the old ones did not, but they check
15 seeds, and passed with 300. The product is unchanged.

**The issue stays open.** The whole package still had five failing scenarios with seed 2 and three with seed 3, `TestLastRepairRounds…` included:

| Test | Failing seeds | Failure |
|---|---|---|
| `TestRevokedHandsetReportsOneDisconnection` | 9 of 40 | The handset connects once more before it is disconnected again. [Since fixed](../mass-return.md#two-bugs-that-the-changed-executions-exposed) |
| `TestListenersLeaveALimitedLink…`, `TestCapacityReturns…` | 18 of 40; seed 3 | The server does not react to its new limit in time, probably capacity-1. The first is the expected failure now |
| `TestBurstIsNotConfirmedWhileOnlyOneSiteHasIt` | 1 of 40 | Not confirmed within 20 s; the upload's backoff is 15 s with jitter. With 40 s, 99 seeds pass |
| `TestSenderThatClosesAfterStored…` | 2 of 40 | The setup fails: no sender reaches the only open server within 5 s |
| `TestStallsCauseFewCopiesAndNoFailover` | Seed 3 | 624 against a limit of 135. Not traced |

## Real processes

The whole suite passed on six and on two cores of a host with a load average of 60 to 180. The packages with real processes then ran ten times, 6 packages
at once on two cores or 10 on three. One test failed once: `TestCommandsOfOperationsPage` had a gap of 12 frames, against 10, while 28 further servers
shared those cores. Its limit is unchanged, and whether the host alone caused the gap is unknown.
Eight more runs, two at once on two cores beside three busy loops and a browser test, lost none of 11,242 frames.

| ID | Attempt | Result |
|---|---|---|
| K59 | 72 fresh clusters of seven servers, four at a time on four loaded cores | Not reproduced: all were ready within 2 s |
| K68 | In each, SIGTERM during another server's drain, without calls | Not reproduced: at most 2.2 s |
| K119, K121 | The 12 runs above | Not reproduced |
