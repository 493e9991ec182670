# The telephone beside "Last: Bob" called Dana

- **Found by** an independent tester (a model).
- **Symptom.** After a burst in a scanned group.
- **Cause.** The text and the button chose the talker separately.
- **Fix.** The button calls the handset that the display names, and is absent otherwise.
- **Test.** `audiences.test.ts`: "the telephone beside the last talker".
