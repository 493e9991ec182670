# operator-29: retention and export for `storm` missed `storm~2`

- **Found by** an independent tester (a model) of the operator's tools. Both commands exited 0.
- **Cause.** Only the incident routes resolved the substitute names.
- **Fix.** A search for a name that is no open standing group includes its open and closed substitutes. A change of its retention applies to the current
  one, and raises the others. If a substitute's range has no majority, the search asks its stores anyway, and the change gets status 503.
- **Test.** `TestRetentionAndSearchIncludeAnIncidentUnderASubstituteName`.
- **Cost.** 16 reads of the directory per page of such a search.
