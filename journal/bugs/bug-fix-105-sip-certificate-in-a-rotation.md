# fix-105: a standing SIP call lost its service in a correct rotation

- **Found by** an independent tester (a model) of the servers' fixes. It was a regression of the fix of operator-60.
- **Symptom.** After the third step no press was granted, and an alarm stayed unsent, although the account's file had been renewed.
- **Cause.** During a call the gateway read the file only after a refusal, so its session still had the old key's certificate.
- **Fix.** It reads the file every second, outside the mutex that an alarm needs.
- **Test.** `TestStandingCallTakesARenewedCertificate` failed before.
- **Cost.** One read per second and connected account.
