# `EventBurstMissed` said `offline` for `other_group` after 4,096 joins
- **Found by** the author of [heard-6](bug-heard-6-reason-after-many-joins.md), as its limit.
- **Cause:** `offline` was the default, also where the handset had discarded the evidence.
- **Fix:** such a burst has the reason `unknown`. Bounded memory cannot keep every period, and `heard` has the exact reason from the stored joins.
- **Test:** `TestBurstOfADiscardedPeriodIsNotReportedAsOffline`.
