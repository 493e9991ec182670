# Review of the tests that changed after e83e423

A model that wrote none of the changes read every removed line of `git diff e83e423 45f7df7 -- '*_test.go'`, and measured
the values behind each changed limit. Most changes are renames. The others:

| Test | Change | Finding | Result |
|---|---|---|---|
| `TestQueuesAtAllServersDoNotDoubleTheTraffic` | Split in two | Looser. The old workload gives 3.73 times the traffic, and the old limit was 2. Only servers that are made to say they are busy stay below it (1.90). The next 4 s give 1.78, under a new limit of 2.5 | The first 4 s are a cost of the repair policy, which docs/guarantees.md states. The limit for the next 4 s is 2 again |
| `TestStallsCauseNoCopiesAndNoFailover` | 135 instead of 125 bytes down per frame; 20 bytes up per frame instead of 60 datagrams | Looser, as the design requires copies. Measured: 128 down; 91 datagrams or 3.3 bytes up, so the uplink could grow sixfold unnoticed | 5 bytes up |
| `TestLastRepairRoundsReachEveryReplica` | Limits instead of the counts 14, 7 and 7 | The uplink's limit of 22 applied to each replica, and so allowed 66. Measured: 20, 4 and 4 | At most 28 in all, the old total |
| `TestOnlyIsolatedLossesExceedAnExhaustedBudget` | Replaced with its mechanism | With the budget's only call removed, all tests of `forwarder` and `scenario` passed | `TestOnlyAServerNearItsCapacityAppliesTheRepairBudget` |
| `repair/schedule_test.go` | Replaced by `policy_test.go` | Justified: it listed the intervals of a deleted function | |
| `budget` | 5.0 instead of 2.1 NACKs per pair, and 9.3 probes | Raised to follow the code. The total of 129 still holds because Raft's row fell by 7.7 | Accepted as a stated trade-off, not as equally strict |
| `TestOldBurstWithoutFramesCausesNoBroadcast` | Deleted | Justified: it asserted the rule that made bursts unfetchable | |
| `TestUploadNeitherOverwritesNorExceedsItsHold` | 4,000 instead of 1,000 frames | Justified by the ticket, but not at its limit | Now one frame above the limit |
| `TestExpiryLeavesNothingBehind` | Two records instead of more than a page | Stricter on extension, but no longer covers a long pass | The author added a test |
| `TestConsoleRepeatsAcknowledgementThatNoServerStored` | The alarm stays open until the acknowledgement is stored | Stricter | |
| Pages of protocol 1; servers without a protection offer | Expect a refusal; replaced | Justified: a release talks only to the previous one | |
| `testRecordingAPI` | 4 files and 3 audit entries instead of 2 and 2 | As strict: an export now has `heard.csv` and checksums | |

Of the earlier changes in 8b01360, `TestTalkerPrefersAFarReplicaToOneThatIsCutOff` is restored unchanged and passes. Its limit of 60
datagrams replaced "fewer than 1", which no handset that refreshes can meet. Its change of `TestSlowPathsGetSmallerBatches` from three
frames per batch to two kept the tolerance.

Later changes, up to 218477c, were read and not measured:

| Test | Change | Finding |
|---|---|---|
| `TestInterruptedMessageIsNeverDeliveredInPart` | Interrupts when the receiver has a part, instead of at the first acknowledgement | As strict, and asserts its precondition |
| `TestEveryServerFindsBurstsAfterServersAreAdded` | 12 groups and 3 new servers instead of 1 and 9 | Accepted: these are the steps of the reported fault |
| `TestLargeGroupIsRefusedForTheLoadOfItsFanoutServers` | A load of 0.97 instead of 0.9 | Justified, since 0.9 is the limit itself, but looser: a limit of 0.96 would pass |
| `TestLongIterationsLowerTheLimitOnlyOfABusyServer` | Replaced with its mechanism | Justified by the design |

## Second review, at 048c0a9

Another model, which wrote none of these changes, measured the values again and mutated the constants behind them.

| Test | Measured | Verdict |
|---|---|---|
| `TestLimitOutlastsTheCongestionAndThenGrows`: 2 s of congestion instead of 1 (c4ea6f5) | With its new counterpart for 1 s, it fails for a `confirmingSampleCount` of 2 and of 7 | Accepted. The behavior changed on purpose, and both sides of the threshold are asserted. The commit should have said so. No test covers short congestions that add up |
| Unannounced queues, first 4 s: limit 4.5, was 2 | 3.29; the next 4 s 1.87 | Not as strict. It records a regression of the product, with a third of slack on top |
| Queues at busy servers: limit 2 | 1.998 | As strict, and any change of the random sequence can fail it |
| Stall bytes: 135 down, was 125; 5 up | 130 and 3; the talker 148 of 155 | Accepted: 4% above the old limit, for copies that the design requires. The lower bounds were dropped unmentioned, but the limit on lost frames covers them |
| NACKs of one gap: at most 28 | 28 | As strict in total. The other replicas need only 2 each, and had 7 |
| Budget: 5.0 NACKs and 9.3 probes per pair | 4.31 and 7.86; total 115.7 of 129 | Not as strict: the rows follow the code. They detect only a further regression above 16% |
| Fan-out load of 0.97, was 0.9 | The server's own load is 0.896, 0.778 and 0.803 for a nominal 0.90, 0.95 and 0.97. Only the last passes | Rejected as explained above: the nominal load is not the actual one, so 0.97 is a value that happens to pass. No test of `admission` or `scenario` fails with a `preferredLimit` of 0.96. Replaced by a test that sets the actual load, and requires a queued press at 0.7 and a refusal at 0.9; it passes 30 of 30 seeds |

## Third review, at e90f692

| Test | Measured | Verdict |
|---|---|---|
| `TestReportedQualityMatchesChecker`: runs of 12 losses instead of 3 | Runs of 3 miss no burst in 12 seeds, so the comparison of missed bursts was vacuous; runs of 12 miss 2 to 7, and the reports equal the checker's | The link is accepted. But the loss rate of one connection, within 0.04, then held for only 7 of 12 seeds. It is now that of eight connections, with the same tolerance. The whole test passes 54 of 60 seeds |
| `policy_test.go`: a train's extra copies count as answers | 27 answers without them, 30 with them; the limit is 30 | Accepted. Each is a datagram on the downlink and so shortens a run of losses, and their bytes are charged too. The limit has no slack |
| `TestOnlyLateTimersCountAsStalls` | It asserts both sides of the threshold and of the period | As strict for the code that remains. "Two stalls, not one" went with `IsStalling`; `TestTalkersAvoidAReplicaThatKeepsStalling` is unchanged |
| `TestMassCatchUpDisturbsNoCall` takes a number of handsets | The default gives the same 400 handsets, capacity and limit | As strict |
| `TestNodesWithoutRelayVersionStayOnTheServer` deleted | e83e423 always sends version 2, and this code still sends it | Justified: only the release before it sent none. The upgrade audit has relays of both releases |

## The audit's own changes

A model that did not write them read four changes.

| Commit | Change | Outcome |
|---|---|---|
| 15f2e98 | A revoked talker need not stop at the maximum burst | Accepted: no server answers it, and `removed_talker` bounds its audio |
| 9d363f5 | A wipe allows one more lease at an idle floor; a joint configuration of three needs all three | Accepted: both follow from the handoff |
| 59330b6 | A browser test ignores the dispatcher's row | Accepted: it still compares all other rows exactly |
| bcc5391 | In an upgrade, a false `heard` answer about a restarted handset is only counted | Weaker than before. The cause is inferred, so this stays an open fault; docs/guarantees.md states it |

## Changes from f440436 to 86b0370

A model that wrote none of them read every changed line of the tests, the checker, the simulator's rules, the workloads and CI.
No workload, seed or CI step changed.

| Test or rule | Change | Verdict |
|---|---|---|
| Checker, `chargeGap` (4f58495) | The frames before a failure are split from its gap | **Looser.** They got another allowance, so one failure could cost 1.2 s, or 2 s after an earlier one that was overcome. f440436 reports both doctored histories, and 4f58495 neither. Repaired: they also count against the failure, unless an earlier one is pending |
| Checker: shared allowances, late frames, `cut_access`, alarms | Fewer excuses | Stricter. Each new obstacle of an alarm lies within an old one, and a `stall` is no outage |
| Four cases of `rules_test.go` and `service_test.go`; `VerifyBurst` | The permitted half is within the limit; 10 lost frames instead of half | Stricter |
| `TestPreemptionWaitsForOnlyOneCommit` | 620 instead of 590 ms | **Looser.** The 590 ms needed the false notice of core-5, so it is kept as expected to fail (K101) |
| `TestAFailingCheckPasses` | No longer checks that `Fatalf` does not return | **Looser.** Repaired: `TestFatalFunctionsDoNotReturn` |
| `TestExtendedBurstOutlivesItsSegment` | One more key; the old segment stays | As strict: both are exact, and follow from extending in place |
| `TestReenrollmentRevokesCertificateRenewedOnFastClock` | `pending` instead of `revoked` | As strict: the old certificate is still refused |
| `TestPlanSummaries` | A missing column changes no membership | As strict: it asserted access-11, and a new row covers the modification |
| `TestAcknowledgementAfterRevocationIsVoid`; the selector's and the tunnel's fixtures | More cases; answers to probes do not count | Stricter |
| `proxy_test.go`, `player_test.go`, `buffer_test.go`, `web/e2e/network.ts` | New fields and parameters | As strict |

## Changes from 86b0370 to 92ff182

| Test or rule | Change | Verdict |
|---|---|---|
| `slow_links.test.ts` (1eefc50) | A new test raised the shared timeout from 60 to 80 s | **Looser** for the two other tests. Repaired: they have 60 s again |
| Checker, `checkRunOrder` | A restart no longer excuses a repeated frame | Stricter |
| `TestLargeGroupFollowsRestoreOfEarlierDefinition` | A removed member stays removed | As strict: it asserted K33, and a new case without a removal keeps the old assertions |
| `TestRestoredGroupReturnsToHandsetRecords` | No longer calls the repair itself | Stricter |
| `TestLossySlowLinkOfOneServerCausesNoRefusal`; the tests of five fixed bugs | Moved, or no longer expected to fail | As strict |
| `failover.test.ts`; `TestRelayThatIsAboutToMoveIsNotOffered` (bd9d882) | The restart is a cleanup; openings from servers do not count | As strict: the test is about handsets' openings |
| `TestJoinSurgeDuringBurstIsSpreadAndDisturbsNobody` (bd9d882) | 32 ranges instead of 4 | **An easier workload**, accepted because the old one passed by its seed. With 4 ranges the busiest server admitted 420 to 427 joins, against the limit of 400, in 4 of 20 seeds before that commit and 2 of 5 after it |
| `write_order_test.go`, `repair_budget_test.go`; the tests of audio-4 and audio-6 | Fixtures; no longer expected to fail | As strict |

`TestSustainedQueuesReduceRepairWithoutAStatementOfTheServers` briefly had a limit of 2.5 for each of its 30 seeds. Four of 120 seeds exceed that (2.55 to 3.62),
so it held for only a third of all executions. The mean must stay below 2, and the limit of 2 for each seed is the expected failure K103.

## Changes from 92ff182 to e5d3472, and earlier ones without a review

A model that wrote none of them read every removed line. It measured the queue tests with seeds 1 to 60 at f440436 and at ebc35d6:

| Traffic ratio | Mean, then and now | Maximum | Seeds at or above 2 |
|---|---|---|---|
| Busy servers | 1.95, 1.90 | 2.10, 2.15 | 12, 13 |
| Unannounced queues, first 4 s | 3.29, 3.25 | 4.07, 4.45 | 60, 60 |
| Next 4 s | 2.04, 1.85 | 3.26, 3.52 | 30, 5 |

| Test or rule | Change | Verdict |
|---|---|---|
| `TestQueuesAtBusyServers…` | The mean of 30 seeds below 2, instead of seed 1 | As strict: the old limit is expected to fail for all seeds (K102), and seed 1 still meets it |
| `TestSustainedQueues…` | Likewise (K103); 4.5 for each seed; the limit of 2.5 dropped | Stricter: f440436 fails the mean, and 2.5 was never released. The limit of 4.5 has 1% of slack, so another random sequence can fail it |
| `TestReportedQualityMatchesChecker` | 20 seeds; refused presses are subtracted; the mean loss within 0.02, not one seed's within 0.04 | Stricter: the counts stay exact, the refusals are compared too, and half the bias is detected |
| `test/audit`: `check.go`, `check_test.go`, `audit_test.go` | No excuse in an upgrade; subsecond rules apply unless the host is slow | Stricter |
| `TestRelayThatIsAboutToMove…`, `TestLargeGroupFollowsRestore…` | See above | Confirmed |
| `server_outage` of one handset (f976d0e) | No alarm deadline while the sender knows no server that answers | **Looser:** it also excused drains and one stopped server, which f440436 did not. Repaired: at least two servers must have failed |
| The copy of core-7's script | A second cut | **Vacuous:** f440436 passes it. [Replaced](bugs/bug-core-7-late-command.md) |
| The expected failures of K66, K87 and restore-1 | Replaced with the fixes | Accepted. K66 now imports instead of comparing sizes; K87's test could not tell a step from a suspend, and its successors cover both |
| The expected failures of K16 and K96 | Harder cases | Accepted: they show what remains of each bug |
| The expected failures of core-12 and of three rows of seeds-1 | Removed with the fixes | As strict |
| `TestRecordings`, `TestRandomRollbacks…`, `monitoring_test.go`, `silent_hold_test.go`, `verifyRepairsEnd`; three scenarios with many seeds | Fewer excuses, or more cases | Stricter |
| `recordPresses`; the fixtures of the revocation, restart, slower-link and browser tests | Alternating alarms; shared setup | As strict |

This reviewer's own change, a [warm-up burst](bugs/bug-K120-first-burst.md) in five browser tests, was an easier workload, so a second reviewer (a model) reverted it.
That one accepted the new copy of core-7's script: it changes only which datagrams the links drop.

## Changes from e5d3472 to 86a9fcc

A model read each commit's removed lines, so also those of tests that were added in between. The changes of `server_outage` and of the warm-up burst are covered above.

| Test or model | Change | Verdict |
|---|---|---|
| `TestExpiredCopyOfARefusedPressGetsNoGrant` | Deleted by f78c7ed without a reason | **Looser.** Restored: it passes, and fails at 37183fc |
| The expected failure of clients-40 | A real gateway instead of a mock | **Looser:** it had a hang-up and a pre-emption, but not the reported lease expiry. That case is added: it passes, and fails before 0b6b661 |
| The expected failure of K53 | A normal test | As strict, but seeds 4 and 5 of 1 to 8 still have one `no_quorum`. It is also an expected failure again |
| The expected failure of K120 | New | It counted no loss after the last received frame, so a busy host could make it pass. It now counts a fixed range |
| The expected failure of core-52 | 450 members and seed 1, instead of 300 and seed 3 | As strict: both are now normal tests |
| Those of K54, media-2, media-5, media-6, audio-2, core-51, fix-71, fix-72, fix-93, fix-94, operator-42 and seeds-3 | Normal tests | As strict or stricter. The delayed emergency has other delays, and its old ones pass too |
| Those of media-4 and operator-48 | The restore is recorded; the source reports an expiry | Accepted: no correct product could pass the old ones |
| `TestTransferAfterAFailover…` | One seed instead of 24; the preferred leader returns | Accepted: the old one took the dead leader for the elected one. The new one fails at 37183fc |
| `TestAlarmOfDefaultHandset…`, `TestIndexKeepsTheErrorOfABurst…` | An acknowledged alarm outlasts a restart; one more row | As strict: both are exact, and follow a documented change |
| `simnet/processor.go` | The handshake queue is shed too | Accepted: the real poller has the same limiter and read limit, and no cost changed |
| `--use-fake-ui-for-media-stream` | Chromium draws no microphone indicator | Accepted: the tests already granted that permission. It does remove CPU load, but the browser's own, and K120's test imposes the stall |
| `probe.ts`, `clock_steps.test.ts` | They ignore the worklet's new messages without audio | As strict |
| `TestCommandsOfOperationsPage` | Its handsets renew during the rotation | Accepted: the page of f440436 requires that, and the limits are unchanged |
| `TestChangeOnAnIdleConnection…` | One more case | Stricter |
| `replaceFounder`, `watchSurge` and other shared setup; the names of the tests of K16 and fix-71 | Moved or renamed | As strict |

The Go tests from 37183fc to ac55663 were run on 37183fc, except those that need a new interface. Seven pass there, and guard behavior that a fix could break; the others fail.
Those of `client`, the CLI, `admin` and the gateways pass three runs on two shared cores, and the browser tests one run.
The tests of fix-102, fix-103, fix-111 to fix-113, fix-115 and fix-116 were read before they landed, and not run. They keep every earlier assertion.

## Changes from 86a9fcc to 7cda3fd

A model that wrote none of them read each commit's removed lines. The checker and the workloads are unchanged.
Each ID in the README's known issues has an expected failure without a skip, and the reverse; that was checked by search, not by a run.

| Test or model | Change | Verdict |
|---|---|---|
| `requireUplink`, `requireDownlink` (9b06395) | A frame may be missing if it is 300 ms old | **Looser:** they miss a stall of the gateway itself. Restored for `TestStalledDiskDelaysNoAlarmOrSpeech`, which passes five runs on two cores. Accepted for the tests without a fault |
| `TestDeletionEndsMemberships…` (dc430fc) | A crash, a reboot and a wait of 5 s, instead of two paused servers | **The dropped case still fails,** in 4 of 97 runs: the request reports no majority and ends no membership. The probable cause is that the check of the caller selects only ranges of the paused servers. Since then it is fixed and restored: [delete-1](bugs/bug-delete-1-caller-check-after-a-pause.md) |
| `known_issue_random_seed_test.go` | Deleted | **Looser.** All seven seeds pass, and six are now `TestFormerlyFailingSeedsPass`. The cause of 1214514 is open, and has a scripted expected failure |
| The expected failure of K53 | Removed | Justified: seeds 1 to 40 pass. CI runs only seed 1, and the remaining failure on real processes has no test |
| `TestPlanRefusesANewRow…` | An explicit role demotes the first operator | Accepted: the refusal contradicted access-2. A row without a role and a contractor's row are still refused |
| `DrainServer`; `ActionPowerLoss` | Waits for `HasDeparted`; resets more lineages | Accepted: the real `is_drained` requires it too, and the new markers are lost in a reboot |
| `alarms.test.ts` | Any `age`; no `removeUnlistedAlarms` | As strict: the field is new, the method is gone, and the assertions remain |
| `rotation.test.ts` | The page's clock is 2 h slow | Accepted: a harder case with the same limits |
| The expected failure of core-61 | Ten seeds, and 20 s instead of 60 | Stricter. The old case passes too |
| Those of K75, media-1, fix-71, fix-100, fix-127 and fix-130 | Normal tests, and harder expected failures | As strict: the old seeds, rates and limits remain |
| Those of fix-91, fix-110, fix-126, fix-131, clients-80, core-74, retention-1 and seeds-8 | Normal tests | As strict or stricter |
| `TestSecondAttemptOfAnIncident…` | Another member | Accepted: the old one was revoked by the test's first part |
| `reconnection.test.ts`, `frame_handover_test.go`, `upload_before_restore_test.go`; shared setup | More cases, or moved | As strict or stricter |
| `.ci/run` | `go test -timeout 1h` | Accepted: it changes no test's own limit |
| e588126 and a4de5b2, by the previous reviewer | Restored cases, K120's fixed range, three expected failures | Stricter |

## Changes from 7cda3fd to 5785adee

A model read each commit's removed lines. The checker and the workloads are unchanged. At about the middle of this range it ran the expected failures: each ID in the README's
known issues had one that ran, without a skip, and the reverse. It read their assertions, and each states the right result.

| Test or model | Change | Verdict |
|---|---|---|
| `TestAlarmOfDefaultHandset…` (120324d) | Four fields instead of the whole alarm | **Looser:** only `AcknowledgedAt` may change. Restored: all other fields are equal, and that one may only advance |
| `requireUplink`, `requireDownlink` (9b06395) | Accepted above | **Looser:** a gateway that blocks for 450 ms passed. [Repaired](bugs/bug-sip-tests-under-cpu-load.md) |
| The expected failures of seeds-9 and seeds-10 | Scripted tests instead of four seeds | **Looser:** no test ran those seeds. They pass, and are in `TestFormerlyFailingSeedsPass` |
| The expected failure of fix-131 | Seed 7 at 1,200 packets per second, instead of seed 2 at 2,000 | **Looser:** the old case was dropped. It passes, and is a normal test |
| `restore_renewal_test.go`, `busy_limited_link_test.go`, `state_test.go`, `link_backlog_test.go`, `unreachable_replica_test.go` | Shared setup | As strict: the same seeds, rates, durations and assertions |
| `TestDeletionEndsMemberships…`, `source_check_test.go`, `stalled_disk_test.go`, `import_retention_test.go` | More cases or assertions | Stricter |
| The expected failures of fix-71, fix-141, fix-143, fix-170 and fix-172 | Normal tests; the first three have harder expected failures | As strict: the old cases remain |
| The expected failure of fix-142 | The import is refused | Accepted: the new tests require the refusal, and the revocation after its remedy |
| The expected failure of operator-79 | A real delayed sender, instead of a command of version 3 from an informed one | Accepted: the fix depends on the sender's version, and the new test covers leaders and followers |
| `TestSpeechAfterAHoldersEmergency…` | `PrepareEnd` is false one second later | Accepted: a hang-up now waits for the backlog, which the changelog states |
| `sim.Server`: `InitialState`, `linkLimit`; `.ci/run` | New stored state; the model check runs earlier | As strict: its exit status is still awaited |

## Second review of that range, and the changes after 5785adee

A model that wrote none of them read the previous reviewer's [own changes](bugs/bug-tests-on-slow-hosts.md), and every later removed line. "Detects" means that the test failed when the fix was disabled.

| Test or model | Change | Verdict |
|---|---|---|
| `TestLocalOverlayKeepsPromises…` (f16a319) | On a slow host, the recovery counts from the servers' first answers | **Looser:** one timer that was 50 ms late excused a start of up to a minute. Repaired: at most the measured stalls plus 60 of the slowest write. It passes 3 of 3 on two cores, and one run with writes of 250 ms |
| `TestDamagedRecordingIndex…` (f43f6f5) | Restarts until nothing is compacted; also damages the first block | **An easier workload,** which avoided compaction-1. Restored with that bug's fix: 80 of 80 pass. The further damage is accepted |
| `requireLiveFrames` (98cd275) | A gap also needs a measured stall | Stricter. The probe shares the gateway's process, so a stall of that whole process is still excused |
| `AcquireFloor`, `sendTone` (f16a319) | Repeated after measured stalls | Accepted: without a stall there is one attempt, and any other refusal fails at once. After a stall, the tone's 50 frames may come from three bursts |
| `runHosts` (f16a319) | A later start time on a slow host | Accepted: it is the set-up's time, and no promise |
| `TestStalledLinksAndServerLinkLimit` (f16a319) | Lost frames are required only in a second workload | Accepted: that is a precondition, and the first workload keeps the other assertions. 5 of 5 pass on two cores |
| The expected failure of fix-141 | The drained server restarts as drained | **Looser:** the old case, which is a disk from before the drain, still fails and was in no test or known issue. Restored in both. The new test detects the fix |
| That of fix-142 | The import is refused | Accepted: both new tests detect the refusal's absence, and require the revocation afterwards |
| That of fix-143 | 2,548 command sequences, and a harder expected failure | Stricter, except that a result is compared with a run without the outage instead of a constant |
| That of operator-79 | A real delayed sender | Accepted: it detects the fix, so its errors are not mere timeouts |
| `TestSpeechAfterAHoldersEmergency…` | `PrepareEnd` is false one second later | Accepted: the call now waits for its backlog, and the counts of frames and releases are unchanged |
| The simulator's stored revocation list (seeds-10) | Servers load it at a start | Accepted: the process has the same delay and retry. The simulated write takes no time. Only `TestFirstDatagramsAfterARestart…` detects the product's fix; the 16 seeds of the revoked listener pass without it |
| `TestOnlyTheFirstBurstAfterACrash…` (82aa84b) | Deleted with the fix of use-6, which is an expected failure again | **Looser:** its three other assertions still hold. Restored as `TestBurstsAfterACloseAndTheSecondAfterACrashAreOffline` |
| `TestDelayedRefusalDoesNotEnd…` (3bb6946) | A successor accepts the copy, and the refusal is replayed | As strict: the same limits, and both cases detect the handset's check |

The following changes, up to ee504332, were read and not run.

| Test | Change | Verdict |
|---|---|---|
| The expected failures of use-6, fix-182 and fix-203 | Normal tests, and harder expected failures | As strict: the old cases remain, with exact counts. That of fix-182 has a third member |
| That of heard-1 | Shared setup | As strict: the same two bursts |
| That of fix-183 | 100 enrollments instead of 500 new records | **Looser, and not repaired.** The new expected failure keeps the limit of 1 byte per handset. But the normal test of the 500 records allows 10, and names their role; the old case, without a role, was not rerun |
| `access_repair_test.go`, `queued_speech_test.go`; the fixture of `floorproxy` | New parameters; the fixture starts with an alarm | The assertions are unchanged. Whether that alarm eases an existing test was not checked |

## After `ee504332`

A reviewer (a model) who wrote none of them read the changes to existing tests up to `302420c0`, and found none looser.
`TestNewEmergencyOvertakesThePressOfWithdrawnSpeech` required the bug fix-230 and is stricter now. Undoing `9ae6403b` restored the earlier test of fix-183.

## Session 1: changes from `dcdc0b6` to `cd7381ae`

The reviewer wrote none of these changes. Go tests were compared function by function, across packages and without
package qualifiers, since most of them moved.

### Not reviewed, and still open

- New tests were read only where a row below names them. The others were only searched for a missing assertion, and those found assert through their helpers.
- Declarations outside functions and constants, the benchmark's code, and the new rule P9 of the checker were not read.
- No fix was undone for fix-240, fix-242, fix-124, substitute-1,
  fix-183, operator-66, fix-71, talker-1, the location of audit-1, or the first selection of page-2.
- `web/e2e/emulation.timing.ts` still overwrites the payload of each received frame with Opus silence, because the benchmark's
  payloads are no Opus. It keeps the length and the header, its assertions read only the kernel's counters, and CI does not run it.
  The remedy is a payload that starts with the byte `0xf8`, in `history.FillPayload`, which the simulator shares.
- A forced recovery can end a press with `restored`, but the simulator records no restriction for it, so the checker would report that. A restore
  still excuses `lease_expired` in the checker; only `TestRestoreEndsAHoldAndAQueuedPressWithItsOwnReason` rejects it.
- By reading: `errRewrittenExport` covers only export version 2, so the `restore` command of `dcdc0b6` may discard the members' inputs of a version 3 export without an error.

### Changed and deleted tests

| Test | Finding | Result |
|---|---|---|
| `TestRestoreChangesNothingIfAServerLacksTheBackupsProtocolVersion` | Deleted with version 2, together with its check. Version 4 then added exports that a partly upgraded overlay refuses, so **a restore stopped halfway** | The check and the test are back, for version 4 |
| `TestRequestThatAProxyForwardsAfterItsClientHasLeftUndoesNothing` | It failed in 2 of 10 runs, by the order of its map. **A late deletion that one range refused removed the handset from the groups of other ranges** | The deletion asks all those ranges first. With three more groups the test failed 3 of 3 runs before, and passed 8 of 8 after. A write between the check and the removals can still leave a deletion partial |
| The checker's reason `restored` | Any mute, removal or revoked hold permitted it | Only a restore does, with two new cases |
| `FuzzUnauthenticatedDatagram` | Its replacement in `signaling` never reaches the authentication, and only detects panics | `FuzzRequestWithoutThePassword` and `TestUnauthenticatedRequestIsNotRetained`. Each fails on a mutation |
| `TestEmergencyBacklogIsSentLiveAfterARedial`, and the case "replacement" | Their replacement is stricter on the priority and the recording, but did not assert that a listener plays the rest | It asserts that again |
| K4 | The new tests have the promised warning. The old one acknowledged a whole group, and nothing tested that answer | `TestGroupAcknowledgementThroughAnIsolatedServerIsUnconfirmed` |
| `TestSenderFollowsAlarmFromNotSentToAcknowledged` | It lost the order of the audit entries | Restored |
| K26 | `TestPresenceFollowsEachMember` requires the age of the last contact each second, and `offline` from 15 s | Accepted: that is the promised behavior |
| SIP alarm counts, each higher by one | The proxy now calls `RaiseAlarm` and `PressForAlarm` instead of one `Press` that did both | As strict. Tests fail if it calls `Press` |
| `TestUplinkQueueIsBounded` | The bound moved to the floor proxy | `TestCallerIsToldWhenItsSpeechOverflowsTheQueue` fails without it |
| `TestFormerSourceAddressesAreForgotten` | The library's pool is gone | Accepted |
| `TestRestoresKeepThePrivilegesOfAReusedName`, `TestHandsetWhoseRecordWasLostStaysListed` | They expect the fix of fix-124, and the wait for a restore | Accepted. The steps of substitute-1 remain an expected failure, as substitute-2 |
| `transport/version_test.go` | A lowered version replaces a removed field, which is now rejected earlier | As strict |
| The `heard` tests | Expected failures became assertions of the same values, and `unknown` became `frames_lost` | Stricter |
| `TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap` | It searches 30 seeds instead of seed 7 | Accepted: an expected failure, which now ends only if all 30 pass |
| Browser tests that replaced `JSON.parse`, `JSON.stringify` or a message | They use a real outage, an import, or lost messages | Stricter |
| "only a sole tab reports a burst as not joined" | Deleted with that report; the receipts of joins replace it | Accepted |

### Fixes that were undone

Each of these tests failed when the essence of its fix was removed.

| Bug | Removed | Test |
|---|---|---|
| page-1 | The page's `sound_off`, in presence and in reports; the gateway's and the page's `suspended` | `presence.test.ts`, `heard.test.ts`, `TestSilentPageIsSuspendedOnlyIfItsBrowserAnswers`, `playout_reports.test.ts` |
| page-2 | The difference between a registration and a subscription; the move to the first group that permits talk | `TestPresenceFollowsEachMember`, `handset.test.ts` |
| page-3, page-4 | Each of the three statements; the order of the notices | Four tests of `statements.test.ts` |
| alarm-1 | The change of group in Go, SIP and the page | `TestEmergencyLeavesAReceiveOnlyGroup`, both tests of `talk_group_test.go`, `statements.test.ts` |
| console-1 | The warning | `console_search.test.ts` |
| The late drain | The base version | `TestDrainThatAProxyForwardsLateDoesNotUndoItsCancellation` |
| operator-62, request-1 | `isSuperseded` | `TestRequestThatAProxyForwardsAfterItsClientHasLeftUndoesNothing`, `TestChangeOfAServerWhoseClocksStoppedDoesNotUndoLaterChange` |
| fix-127 | The merge of drain requests | Four tests of `overlay/drain_test.go`, but not the former expected failure |
| fix-141 | The removal of revoked members | `TestUndrainedServerStaysRemovedAfterItReachesAnUninformedPeer`, but not the one with an old disk |
| fix-143 | The commands of version 4 | `TestAdditionByNameKeepsTheRestrictionOfAReturnThatAnOutageDelays` |
| restore-1 | The sender's deadline of an import | `TestImportWaitsBehindBulkCommandsForLongerThanAnOrdinaryRequest` |
| restore-2 | The list of replaced states | `TestAbandonedMajorityKeepsItsStateUntilItIsDiscarded` |
| heard-1 to heard-3, fix-201, fix-203 | `explainAbsence`; its check of the joins; `isExact` | Four tests of `join_interval_test.go`, `TestMemberThatIsRemovedDuringABurstReportsWhatItPlayed`, and `TestHeardAgreesWithAModelOfTheListener` |
| fix-231 | The priority of resumed speech | `TestOvertakenSpeechKeepsNormalPriorityInTheNextCall` |
| sip-20, sip-21 | The other codecs; status 503 | `TestCallerMaySendAnyCodecOfItsAnswer`, `TestOptionsReportWhetherAServerAnswers` |
| audit-1 | The removal of repeated events | `TestAuditLogHasEachEventOfAnAlarmOnceWhicheverServersAcceptedIt` |
| K4, K26 | The mark; the age | `TestAcknowledgementIsUnconfirmedUntilItWouldSurviveTheLossOfItsSite`, `TestPresenceFollowsEachMember` |
| operator-93; `heard` of a member that never enrolled | The reason; the lookup | `TestRestoreEndsAHoldAndAQueuedPressWithItsOwnReason`, `TestMemberThatNeverEnrolledWasOffline` |

`go test -overlay` does not reach the servers that a test builds and starts. Set it in `GOFLAGS`, or a mutation seems to survive.

### Whether K31 and K16 have no fix

- **K31: confirmed.** The far side receives the same messages with and without the revocation, and without one it must keep its calls.
  A lease on the revocation list would end all of those calls. The command reports the failure, so no answer is wrong. It may become a limit.
- **K16, clocks that are corrected while the servers are down: confirmed.** After a loss of power no monotonic clock spans the outage, and a handset
  without an earlier contact has no evidence, so the journal's two executions are indistinguishable. This part may become a limit.
- **K16, `heard` and a new device's access: not confirmed.** The journal says "not tried", and gives no argument. Both compare two dates
  where only an order is needed, and tokens or a range's versions give an order without clocks. This part stays a known issue, and has no test.

## Session 3

A model that wrote none of the changes after `4f858a84` read them for safety, compatibility and leaks, and read each changed line of the tests.
The capacity, relay and page-link changes were read only through their tests.

### Open

- **An emergency can wait longer since the grant commits at the seal** (`dc37a111`). The table has the cost. A leader that has never sent a grant could
  return it to the queue at once, which needs an extension of `spec/grant.pml`. No emergency is refused.
- `sim --seed 9101463` has a gap of 380 ms with only planned changes: an incident's first burst, a drain and a relay's departure. The cause is unknown.
- The Mumble gateway sets `PlaysAtOnce` although it can queue 10 s of speech. It ignores `Frame.Lifetime` too, and its page says where P1 ends.
  The setting is true for SIP, which sends each frame in its callback, and for the radio, which flushes its queue before `EventBurstEnded` returns.
- `_fallback@SERVER` follows from a name. A cut-off server that keeps running after `replace-server` would grant beside its replacement.
  This is from reading, and is now an assumption in the guarantees.
- The API gives a dispatcher the private calls of any earlier handset with its name. A handset's own download starts at its enrollment.

| An emergency press, ms after the previous release | 0 | 90 | 120 | 200 | 300 | 400 |
|---|---|---|---|---|---|---|
| Until its grant in ms, with `dc37a111` undone | 310 | 200 | 175 | 140 | 370 | 375 |
| With it | 310 | 215 | 300 | 360 | 380 | 385 |
| The queued handset has crashed, undone | 470 | 360 | 330 | 255 | 180 | 3,580 |
| The same, with it | 470 | 375 | 3,630 | 3,550 | 3,450 | 3,350 |

Each figure is one simulated run of the small group with seed 7. An emergency always waited for the lease of a crashed grantee; that period now starts about 280 ms earlier.

### Fixed

| Finding | Test, which failed before |
|---|---|
| A drained server of version 3 that returned was given a range with voice messages, whose floors it cannot read | `TestOutdatedServerGetsNoReplicaOfARangeWithAVoiceMessage` |
| The backup of such a range did not require version 4, so only some replicas of a mixed overlay could have imported it | `TestExportWithAVoiceMessageRequiresVersion4` |
| A group's status lacked the check for private calls, and has the tree while there is no majority | `TestPrivateCallIsOpenOnlyToItsMembersAndOperators`, which checks only the refusal |

A wrong guess: `searchVisible` can exceed its limit and end at a hidden call's cursor, but `export.SearchPage` replaces both. A test of four limits passed without a change.
No release accepts a name that starts with `_`, so no stored group has the name of a call or a fallback group. The commands for calls, longer lifetimes and voice messages wait for version 4.

### Changed tests

| Test | Finding | Result |
|---|---|---|
| K25, now `TestQualityNamesTheBurstsThatAFailedRegistrarMayHaveCounted` | It accepted any excess. The total still counts that report twice, and a metric bounds it | Exactly one burst too many |
| `TestFallbackCommands` | It lost "needs no recovery" and "did not answer", which no other test had for `recover` | Both again, on a site of two servers |
| `stalls.test.ts`, "Release and press" | The count of frames is as strict. It no longer requires a complete recording while the next press is down | Accepted |
| The datagram budget | 5.8 became 4.2 + 1.0 + 1.0, against a measured 5.76. The sum is looser, the total of 128 is the same, and no commit explains the growth | Accepted as a raised budget |
| seeds-13 | The limit fell from 15 to 6 of 300, but the remaining issue has no expected failure | Accepted |
| `mixer.test.ts` | The longest pause is 180 instead of 160 ms, in four cases instead of one | Looser, and within the 200 ms of P4 |
| The clean link of `pagelink` | Exact counts became intervals, around a fifth of the page's datagrams | Follows the protocol |
| Four browser tests of a press without coverage | They expect a voice message. That of the stalled downlink reads the display instead of the microphone | Follows the feature |
| The checker's erased acknowledgements, `heard` after a step of the clocks, and fallback with five sites | Each excuses less | Stricter |

`duplicates` found imports, generated code, declarations, and nine lines of `LoadConfig` in the radio and the Mumble gateway. Nothing was merged.
The rolling upgrade from `dcdc0b6` passed on `288ddeae` and on `9f738921`, with no violation and no lost frame. Its longest gaps were 45 and 43 ms.
Of 2,400 new random seeds on `f4450b42`, two failed: 9101463, and 500101562, which is the known gap of an addition while a listener cannot reach a replica.

### The test files that lost the most lines since the release

A model that wrote none of them compared 25 files with dcdc0b6, by reading. Of 132 Go tests, 105 only moved, 22 changed and are as strict or follow new behavior,
and five lost a case or were removed with their mechanism. No seed or timeout became less strict. These are weaker, and not restored:

- The mixer's test of a mobile link required a first burst without a gap. It now expects pauses there, and only the second must have none (78894a35).
- The mixer's gap after an underrun may be 180 ms instead of 160.
- `TestPagesOfOneGatewayGetFramesOnlyWhileTheyAreMembers` has 150 frames and three listeners, where its predecessor had 450 and four.

## Session 4

A model that wrote none of the changes after `b532a367` reviewed them.

### Open

- An offline press that the user releases within 200 ms of its tone is dropped, like any message that short. One that a gateway answers that early now keeps its frames.
- Speech that left a fallback group was discarded if the account could not talk in its own group: tests of Mumble and of SIP each lost 50 of 50 frames. It now stays
  queued in the fallback group, and a SIP call stays with it.
- The tests of gateway-1 and surge-3 assert the presumed mechanism (postponed standbys, processor time), not the refusals and losses of their rows.
- The seeds-1 test covers one of that row's four scenarios, and accepts any failure of it. Its cause is probably capacity-1.

### Attempts at a counterexample

| Change | Method | Result |
|---|---|---|
| 725ccceb, the rebuild of a range of two | Delayed datagrams, a restart and a partition | **Two holders.** After the fix a model found a further execution, so [the rebuild was removed](fallback-groups.md#session-4-an-erased-disk-in-a-site-of-two-servers) (fallback-4) |
| The same | 1,000 seeds of erasures, old disks of one server, reboots and pauses under presses, before and after the fix | No violation of P1 and no repeated token. The checker reports P2 and P3, mostly for the outages of a group that needs both servers; those were not traced singly |
| The same, with old disks on both servers | 500 seeds | 18 repeat a token, each with two old disks, which the guarantees exclude |
| 2c4df7ea, the withheld grant | 1,500 seeds of two emergencies in a turnover, with cancellations and six faults of the controller | No violation. Without the record of a transmission, 60 seeds and four existing tests fail |
| 818369b8 and 2b3e776c, seals and confirmations | Reading | Every frame outside the target's hold postpones the seal beyond its lifetime |
| 9f205c4f, 6e54e4d8, d7b8b677, 69f49798, baad23d1, 43b1f0f5 | Reading | No counterexample |
| 2bcd4c85 | Reading, beside dcdc0b6 | That release ignores the new byte, and its handsets already give up a session after the same 22 s |

### Changed tests

| Test | Finding | Result |
|---|---|---|
| Four deadline scenarios (784b24f0) | Seed 1 could lose 20 frames or send 34 NACKs, and two lost their limits for gaps | Seed 1 has its former assertions again, beside the 15 seeds |
| The rebuild after an erased disk | It is the expected failure fallback-4 now, and requires that `fallback recover` restores the service | Follows the removal |
| joint-2, seeds-17 | Ordinary tests now. The first writes to every range | Stricter |
| The checker's set of affected handsets; the helpers of the lease and rollback tests | The same rules and limits | As strict |
| capacity-2 (10cbc197) | More stalls in a new expected failure, whose control without stalls passes | Accepted |
| The upgrade | One planned restart became a crash, and a second crash was added. The audit omits only the pages' new group | Accepted |

With the named cause removed, the expected failures of media-1, repair-1, handshake-1, seeds-12 and surge-4 no longer fail. capacity-2, loss-1 and pause-1 have such a control
as a test. The others were read. seeds-13 uses 55% of loss, where its row names 40%. Every row of `docs/known-issues.md` has an ID and a test.

## The 25 tests that lost the most lines since 7d72c679

A model that wrote none of them read each change, and ran nothing. These are less strict, and not restored:

| Test | What is weaker |
|---|---|
| `replica/suspension_test.go` | A reboot resumes after the failed voter's removal, not after 10 s (K48) |
| `budget_test.go` | `SubscribeReply` 3.8 per pair instead of 2.9, with the same total; allocation 550,000 bytes instead of 510,000 |
| seeds-13 | At most 2 expired holds of 300, instead of an expected failure for none of 600 |
| gateway-3, now `loss_model_test.go` | Its four failing seeds and the lossless control are gone, and 300 seeds cannot meet its remaining rate |
| `fallback_lost_range_test.go` | Any offered fallback group counts, and two waits are 10 s longer |
| `export_format_test.go`, `legacy_source_check_test.go` | No test shows that an export with members' inputs is marked as version 4 |

The others moved with their assertions, or lost only cases of protocol 3. The placement tests that replace `steering_test.go` were not read.
