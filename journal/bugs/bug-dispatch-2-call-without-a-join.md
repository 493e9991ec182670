# dispatch-2: no notice of a call whose join never succeeded
- **Found by** an independent tester (a model): a callee read its profile, and then had no coverage for 35 s.
- **Cause:** the query after leaving covered the time since the join, where a successful join covers the whole run. A call that was not joined at its end had no query at all.
- **Fix:** both use `getTrackingStart`, and every call ends with that query (`FinishCall`).
- **Tests:** `TestCalleeThatLosesCoverageAfterItsProfileGetsANotice`, `TestCalleeGetsANoticeOfAnActiveCallThatItHasNotJoined`.
- **Cost:** one query per call that ends unjoined.
