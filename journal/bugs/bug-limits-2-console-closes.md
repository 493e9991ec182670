# A console closed for good because of the handset's own events

- **Found by** an independent tester (a model). 4,000 notices after a dead zone, or 700 callers (limits-5), ended `Run` with `ErrSlowConsumer`.
- **Cause.** The queue overflowed by its length alone, and each group without room was reported at every change.
- **Fix.** Notices wait behind other callbacks. The queue overflows only without progress, and a refusal is reported once.
- **Test.** `TestCatchUpNeitherOverflowsTheQueueNorDelaysOtherCallbacks`, `TestCallsDisplaceScannedGroupsAndEachRefusalIsReportedOnce`.
- **Cost.** Waiting notices use memory, and can follow later events.
