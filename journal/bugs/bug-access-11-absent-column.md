# access-11: an import lifted receive-only

- **Found by** an independent tester (a model), in access control.
- **Cause:** an absent column counted as empty.
- **Fix:** the permission is kept.
- **Test:** `TestPlanSummaries`, which had asserted the wrong result.
- **Cost:** none.
