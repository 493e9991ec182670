# gateways-13: two processes sent the same saved speech

- **Found by** an independent tester (a model).
- **Symptom.** The group heard it twice.
- **Cause.** The file had no owner.
- **Fix.** A process locks a file while it has speech in it, and takes over only unlocked ones. There are eight slots. An invalid file is no longer overwritten.
- **Tests.** `TestEachSavedBurstHasOneProcess`, `TestInvalidFileIsKept`.
- **Cost.** A crash between two writes, while the files of two ended processes are merged, repeats the speech of one.
