# operator-47: a restore erased the display names on the bursts of later handsets

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** the import kept the history of names only for the backup's handsets.
- **Fix:** it keeps the others' in undefined records.
- **Test:** `TestRestoreKeepsTheDisplayNameOfALaterHandsetsBursts` failed on the old code.
- **Cost:** protocol version 3.
