# An export overwrote a recording with another overlay's burst

- **Found by** an independent tester (a model).
- **Symptom.** After a new overlay issued the same tokens, a longer burst replaced a saved file and a shorter one was never saved, with status 0.
- **Cause.** The manifest identified a burst by group and token.
- **Fix.** The key includes the talker and the start. A fetch that returns another burst, or fewer frames than an intact file has, changes no file. A row that an earlier release overwrote gets an error.
- **Tests.** `TestRandomExportsAgreeWithTheModel`, `TestDirectoryOf7d72c679KeepsItsRowsAndItsFailedExport`.
- **Cost.** None.
