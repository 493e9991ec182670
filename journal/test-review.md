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
