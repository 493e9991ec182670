# access-6: a handset with a valid code was shown as revoked

- **Found by** an independent tester (a model), in access control.
- **Cause:** the state ignored the code.
- **Fix:** it is pending, and incidents select it.
- **Test:** `TestDisplayedAccessIsEnforced`, which failed on the old code.
- **Cost:** none.
