# A withdrawn emergency still sent its voice message

- **Found by** an independent tester (a model).
- **Symptom.** The group got a red "Emergency voice message", and no word of the withdrawal.
- **Cause.** Messages did not depend on alarms.
- **Fix.** An emergency message without a token is withheld once its alarm is withdrawn, and can be played on the device. Sending it at normal priority would still have called for help.
- **Test.** `kept_speech.test.ts`: "the speech of an emergency that was withdrawn".
