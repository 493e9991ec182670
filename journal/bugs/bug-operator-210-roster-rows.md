# An import accepted what could not work

- **Found by** an independent tester (a model) (operator-210, usage-7, usage-8, field-8).
- **Symptom.** `--reissue-codes` issued nothing beside dead codes, and refused a cut codes file. A row could remove its own home group or name an unknown dispatcher, and revoked handsets went unmentioned.
- **Cause.** Any line counted as a usable code. The profile check exempted every previous group, and did not read the dispatcher.
- **Fix.** Cards and reissue share one test of a code, and a cut line is dropped. Such rows are refused, and the output names the handsets that stay revoked or expired, or keep a profile with a group that they leave.
- **Tests.** `TestOnlyTheLatestUnexpiredCodeIsUsable`, `TestCodeFileContinuesAfterAnInterruptedWrite`, `TestImportRefusesOrNamesARowThatCannotWork`.
- **Cost.** None.
