# clients-88: a Go handset never renewed if none of its servers had the CA key

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** After `init --authority-on` with 2 of 12 servers, 5 of 10 handsets and a SIP account expired, and then raised no alarm.
- **Cause.** [fix-150](bug-fix-150-renewal-through-a-server-without-the-key.md) forwarded only the HTTP request, because a renewal in a session has no signature.
- **Fix.** That renewal keeps the key, so it needs none. A server without the CA key forwards the session's certificate, and the issuer verifies it and certifies the same key.
  Handsets are unchanged, so those of the earlier release renew too.
- **Tests.** `TestSessionRenewalIsForwardedByAServerWithoutTheCAKey`, which failed before, and `TestSameKeyRenewalNeedsAValidHandsetCertificate`.
- **Cost.** An inbound session keeps its peer's certificate, about 200 bytes. Both servers must be upgraded.
  Any server can have a valid handset's certificate renewed, but cannot use the result.
