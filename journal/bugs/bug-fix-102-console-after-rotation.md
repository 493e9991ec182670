# fix-102: a console of the old CA key kept its alarms

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** After the third `authority rotate`, a client that kept its WebSocket open got new alarms, and its acknowledgement closed them.
- **Cause:** The gateway checked the issuer only when a delegation arrived. The page's floor watches outlasted a refusal too.
- **Fix:** `IsDispatcher`, which precedes each round and each action, checks the issuer. Floor watches are suspended while the servers refuse the page.
- **Test:** `TestAuthorityRotationEndsTheWatchesOfTheOldKey` fails without either part.
- **Cost:** None known.
