# sip-3: one SIP account could take every media port

- **Found by** a search of the gateway for unbounded resources, and shown on real processes: a revoked account held all 500 configured port pairs with
  `*9` calls to different names, and another account's call got 503.
- **Cause.** An emergency call is answered without a membership, so the handset's limit of groups did not apply to it.
- **Fix.** An account has at most 256 calls, and one to a bare `*9`. A rejected emergency still raises its alarm.
- **Test.** `TestEmergencyCallAboveTheAccountsLimitIsRejectedAfterItsAlarm`.
- **Cost.** The 257th call gets 503 instead of 404. With fewer than 258 port pairs, against the default 8,192, one account can still take all.

An independent tester (a model) found it too, as clients-77. That script passes.
