# An unanswered call vanished from the console

- **Found by** an independent tester (a model).
- **Symptom.** After 30 s, without a notice.
- **Cause.** Its bursts had been played, so none was missed.
- **Fix.** The account keeps each heard call that has not moved Talk, until it is answered or dismissed.
- **Test.** `audiences.test.ts`: "a call that a dispatcher does not answer".
- **Limit.** The caller is not told.
