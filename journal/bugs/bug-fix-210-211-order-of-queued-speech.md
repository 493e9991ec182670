# fix-210 and fix-211: withdrawn SIP speech displaces a later emergency's

- **Found by** an independent tester (a model) of the fix of fix-190, which caused them.
- **Shown.** A high-priority request overtook withdrawn speech, and another emergency was queued. After a redial or a restart, both became one emergency burst, the withdrawn speech first.
  With a maximum burst of 4 s its upload was refused, and the emergency was lost (fix-210). Without a redial, the withdrawn speech followed as an emergency (fix-211).
- **Cause.** The speech was concatenated by age, an emergency's backlog had no limit, and the priority came from the latest alarm.
- **Fix.** Emergency speech comes first. What exceeds an emergency's upload limit takes another hold. Overtaken speech is requested at normal priority.
- **Tests.** `TestEmergencySpeechPrecedesWithdrawnSpeechInTheNextCall`, `TestResumedEmergencySpeechBeyondTheUploadLimitTakesAnotherHold` and
  `TestWithdrawnSpeechKeepsNormalPriorityAfterAnotherEmergency`.
- **Limit.** A redial or a restart still joins the two, so the withdrawn speech then follows in the emergency's burst.
