# access-8: a revoked caller took all request slots

- **Found by** an independent tester (a model), in access control.
- **Cause:** the role was checked after the body was read.
- **Fix:** it is also checked first, and clients try the next server after 429.
- **Test:** `TestRequestIsRefusedBeforeItsBodyIsReadOrDecoded`, written after the fix.
- **Cost:** one more call of the event loop.
