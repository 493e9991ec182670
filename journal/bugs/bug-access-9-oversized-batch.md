# access-9: one batch took 3.4 GB

- **Found by** an independent tester (a model), in access control.
- **Cause:** it was decoded before its size was checked.
- **Fix:** values are counted first.
- **Test:** `TestRequestIsRefusedBeforeItsBodyIsReadOrDecoded`, written after the fix.
- **Cost:** a limit of a million values per body.
