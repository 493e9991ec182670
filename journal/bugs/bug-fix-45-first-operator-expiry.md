# fix-45: a restore by the first operator erased its own later expiry

- **Found by** an independent tester (a model), in the fixes of restore. The fix of operator-28 caused it.
- **Cause:** a certificate from after the backup's expiry counted as a new enrollment, which was later than the expiry's extension.
- **Fix:** no enrollment is made if the overlay has itself ended the backup's expiry or demotion. Otherwise it keeps the present expiry.
- **Rejected:** enrolling only in an overlay that replaces another. A later restore in that overlay would have the same bug.
- **Test:** `TestRestoreByTheFirstOperatorKeepsItsLaterExpiry`.
