# access-2: the first operator's record and certificate disagreed

- **Found by** an independent tester (a model), in access control.
- **Cause:** a new record assumed that no certificate exists.
- **Fix:** it keeps or publishes the role, and enrollment revokes earlier certificates.
- **Test:** `TestDisplayedAccessIsEnforced`, which failed on the old code.
- **Cost:** commands of minor version 3, once every server is upgraded.
