# fix-230 and fix-231: a SIP emergency waits behind withdrawn speech, and a hang-up makes that speech an emergency

- **Found by** an independent tester (a model) of the fix of fix-210.
- **Shown.** Withdrawn speech waited at normal priority. The caller's next emergency began with it, and with a maximum burst of 5 s and no recording was lost (fix-230).
  After a hang-up, overtaken speech pre-empted a reply (fix-231).
- **Cause.** Only a request below emergency priority overtook queued speech. An ended call handed overtaken speech to its account, which resumes all speech as an emergency.
- **Fix.** Every request above the speech's priority overtakes it. An ended call sends overtaken speech itself.
- **Tests.** `TestEmergencyRequestOvertakesWithdrawnSpeech` and `TestEndedCallSendsOvertakenSpeechAtNormalPriority`.
  `TestNewEmergencyOvertakesThePressOfWithdrawnSpeech` required the bug; it now requires the same 20 frames in the following hold.
- **Later.** After a redial or a restart, overtaken speech still had emergency priority. [One queue of bursts](../floor-proxy.md) fixed that.
