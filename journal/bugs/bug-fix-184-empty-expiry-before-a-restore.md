# fix-184: a restore returned an expiry that a roster import before it had removed

- **Found by** an independent tester (a model) of the fixes of restores. It was a regression of operator-84.
- **Shown.** On new servers, a roster with an empty `expires_at` created a former contractor. The restore then gave it the backup's expiry.
- **Cause.** The import omitted an expiry that equaled the present one, so the record had no decision about it.
- **Fix.** The import always sends the cell of a new handset.
- **Test.** `TestPlanSendsTheEmptyExpiryOfANewHandset` failed on the old code. The tester's script passes.
- **Cost.** None.
