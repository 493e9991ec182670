# gateways-25: one SIP call kept the account's press in the fallback group

- **Found by** an independent tester (a model).
- **Symptom.** Other calls were refused, also in an emergency (inv-emergency-refused).
- **Cause.** Only a redirected call released it, and nothing pre-empted it.
- **Fix.** It lasts as long as the press, and an emergency pre-empts it.
- **Tests.** `TestEmergencyPreemptsAnotherCallOfItsAccountInTheFallbackGroup`.
- **Cost.** None.
