# state-2: crashes left temporary files forever

- **Found by:** Reading the code.
- **Symptom:** Each process that was killed in `identity.StreamSecretFileAs` left one more file, which can hold a key or most of a backup.
- **Cause:** Only the writer removed its file.
- **Fix:** The writer locks the file. A process's first write in a directory removes the unlocked files that end in `.rt-tmp`.
- **Tests:** `TestTemporaryFilesOfCrashedProcessesAreRemoved`, `TestTemporaryFileOfRunningProcessIsKept`.
- **Cost:** One listing per directory and process. Files remain on systems without `flock`. So do those of `f440436`, whose names (`.NAME-DIGITS`) could be a user's.
- **Rejected:** With one fixed name and no shared locks, a writer could rename another's incomplete file.
- **Regression:** The longer temporary name exceeded 255 bytes for the longest names of an export (`TestLongestNamesFitAFileName`). The suffix is now shorter. Omitting the final name instead removed the fault that `TestAccountWhoseFileCannotBeReplacedIsRenewed` injects.
