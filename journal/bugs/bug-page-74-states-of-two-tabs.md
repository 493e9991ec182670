# page-74: `heard` said "was not listening" for a burst that another tab played

- **Found by** an independent tester (a model), in the page.
- **Cause.** The servers keep one state per handset and group, so a tab that left a group overrode the join of another.
- **Fix.** Each tab holds a shared lock, and tells its gateways whether another does. A gateway then reports only joins. The last tab reports its states again.
- **Test.** `TestLeaveIsReportedOnlyWithoutOtherInstances`.
- **Cost.** With several tabs, `heard` can be `unknown` where it was `other_group`. `Handset.SetHasOtherInstances` is new; Go programs that share a name must call it themselves.
- **Rejected by reading.** A state per instance: the join of one that crashed would never end.
