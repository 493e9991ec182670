# `init` printed a stack trace on a nearly full disk

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Pebble reports a failed write of a new manifest through `Fatalf`, which panics while the store is being opened.
- **Fix.** Opening any store converts that panic into its error.
- **Test.** `TestCreationOnAFullDiskReturnsAnError`.
