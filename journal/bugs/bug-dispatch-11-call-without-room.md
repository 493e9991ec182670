# A handset with 256 groups joined no private call

- **Found by** an independent tester (a model). A console with full scan lists played nothing of a call.
- **Cause.** Calls came last among the groups to join.
- **Fix.** The oldest 32 active calls precede the scan lists. Any number would let a surge of callers take a console out of its groups.
- **Test.** `TestCallsDisplaceScannedGroupsAndEachRefusalIsReportedOnce`.
- **Cost.** The last scanned groups are left meanwhile, with `EventLeft`.
