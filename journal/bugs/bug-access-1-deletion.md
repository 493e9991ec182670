# access-1: a deleted handset kept its access

- **Found by** an independent tester (a model), in access control.
- **Cause:** the refusal for a missing record was reported as success.
- **Fix:** such a name is revoked.
- **Test:** `TestDisplayedAccessIsEnforced`, which failed on the old code.
- **Cost:** one more log entry.
