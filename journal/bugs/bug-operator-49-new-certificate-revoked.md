# operator-49: a cut-off server ended the calls of a handset that had enrolled again

- **Found by** an independent tester (a model), as a lead in the tools of operators.
- **Symptom:** a SIP account was revoked, one of three real servers was cut off, and the account enrolled again. Of 20 calls, 9 got 403 and 11 ended within 0.7 s. Without the partition none failed.
- **Cause:** a revocation covers all certificates until the next enrollment replaces it. The cut-off server answered `ErrRevoked`, which a client takes as the answer of every server.
- **Fix:** it still refuses a certificate that is newer than the revocation, but without `ErrRevoked` while it reaches no majority of range 0, or within 5 s of the issue. All 20 calls then worked.
- **Test:** `TestServerThatMissedAnEnrollmentDoesNotReportItsCertificateAsRevoked` fails without that.
- **Cost:** none measured.
- **Not tried:** a paused server, and an expiry that is extended during a partition. By the code, both can still answer `ErrRevoked`.
