# fix-150: a page never renewed if neither of its gateways had the CA key

- **Found by** an independent tester (a model), in the page.
- **Symptom.** After `init --authority-on`, four pages on other servers missed every step of a rotation. They were then refused, and 0 of 3 alarms arrived.
- **Cause.** A page asks only its two gateways, which answered 501.
- **Fix.** A server without the key forwards `POST /v1/renewal` to one that has it. That server verifies the handset's signature itself, so the forwarder cannot obtain a certificate.
- **Tests.** `TestServerWithoutTheCAKeyForwardsARenewal`, which failed before, and `TestForwardedRenewalNeedsTheHandsetsOwnSignature`.
- **Cost.** While it forwards renewals, a server asks each peer every 10 s whether it issues certificates. Both servers must be upgraded.
- **Rejected by reading.** Letting the page try its other servers: it knows a sample, which in a large overlay may have no issuer.
- **Limit.** A renewal inside a Go handset's session carries no signature, and is not forwarded. That handset asks up to five servers in each attempt.
