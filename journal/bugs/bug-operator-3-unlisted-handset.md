# operator-3: a handset that the backup lacked kept hidden access

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** its record was undefined but enrolled.
- **Fix:** it stays listed, and can be changed and deleted.
- **Test:** `TestDisplayedAccessIsEnforced`, which failed on the old code.
- **Cost:** commands of minor version 3, once every server is upgraded.
