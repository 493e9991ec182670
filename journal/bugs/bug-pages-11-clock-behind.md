# A page whose clock was a day behind could not raise an alarm

- **Found by** an independent tester (a model).
- **Symptom.** "Alarm NOT SENT: this handset is refused".
- **Cause.** The page refused a delegation that expired over a day after the device's time.
- **Fix.** It also believes its own server, which supplies its code (at first also two servers that agree; see pages-304). With an open alarm it signs any expiry. Removing the check would have let one gateway collect delegations for the certificate's whole lifetime at any time.
- **Test.** The state "clock" of `emergency_states.test.ts`, and `identity.test.ts`.
