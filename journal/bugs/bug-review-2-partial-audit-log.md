# review-2: an incomplete audit log passed as complete

Found by an independent tester (a model), in a review of the code.

- **Cause.** The answer of any one replica of range 0 sufficed, even of one that had been down.
- **Fix.** A read needs a majority of them, which overlaps that of every write. Otherwise the response has `Ringtalk-Partial-View`,
  and `ringtalk audit` prints what it got and fails. A server also includes its own uncopied entries now.
- **Also fixed:** an imported entry whose time is in the year 10000 in UTC made every later read fail. It now gets 400.
- **Tests:** `TestStaleArchivistDoesNotReturnItsLogAsComplete`, `TestImportedEntryWithoutATimeInUTCIsRefused`.
- **Cost.** None with a majority.
