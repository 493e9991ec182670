# One gateway could collect a page's delegations for any date

- **Found by** an independent tester (a model), by reading. It needs a malicious server, so it was not run.
- **Symptom.** Servers accept a delegation only in the hour before its expiry, but it has no issue time. A gateway that collects later ones can act as
  the handset after its own removal, until the certificate expires or is revoked. The previous release bounded that to a day.
- **Cause.** For devices with a wrong date, the page signed any expiry on which two URLs agreed. A gateway supplies the list of URLs.
- **Fix.** Besides its own clock, the page believes only its own server, which can replace its code anyway.
- **Cost.** A page that is over a day behind, and has not reached its own server since it started, connects only for an alarm, or once its date is corrected.
- **What remains.** During an open alarm the page signs any expiry, since losing the alarm is worse. A rule without that cost needs a new certificate format,
  in which a delegation names its gateway and ends with that server's keys.
- **Test.** `identity.test.ts`.
