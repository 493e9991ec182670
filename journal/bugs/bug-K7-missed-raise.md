# K7: stores that missed a raise listed the old expiry, and then denied the burst

- **Found by** the project's documents, and the stores' tester (a model), who saw that the API discards a store's failure.
- **Symptom.** Stores that returned after the old expiry answered "no recording" until their first pass, about a minute later.
- **Fix.** A record counts as expired only once a pass has read its retention; before that its store reports itself unavailable. A store runs that pass when it
  opens, and a minute later one over all records. The server that took a raise repeats it to silent stores for a day.
  Failing the command was rejected: the raise is committed, and holds.
- **Test.** `TestBurstIsNotDeniedByStoresThatWereDownDuringARaise`.
- **Cost.** One scan of the index, and one read per group, after each restart.
