# Renewal stopped after a new enrollment or one 403

- **Found by:** A reading of the fix of clients-4, and a lead of an independent tester (a model), in the Go client. Each was
  then shown by a test.
- **Symptom:** A gateway account that an open alarm kept connected was not renewed after a new enrollment. One 403, also a
  proxy's, ended renewal until a restart. After a refusal of its certificate, the account answered `*9` with 403 even while
  no server was reachable; the alarm itself was raised and kept.
- **Cause:** The renewal kept its own copy of the first credentials, and took 403 as final. The gateway applied a remembered
  refusal to every call.
- **Fix:** Renewal works on the credentials in use, starts again at `SetCredentials`, and never gives up. An emergency call
  ignores a remembered refusal, and plays the state of its alarm.
- **Test:** `TestKeptHandsetIsRenewedAfterNewEnrollment`, `TestRenewalContinuesAfterRefusalByProxy`,
  `TestEarlierRefusalRejectsNoEmergencyCall`.
- **Cost:** A revoked handset with renewal URLs asks again, with a backoff up to 1 h.
