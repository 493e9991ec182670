# fix-140: during an outage, a restriction of over 2,500 incident members stopped after the first 2,500

- **Found by** an independent tester (a model), in the directory. It was a regression of the fix of fix-91.
- **How it showed:** with two of five real servers killed, the source group of an incident had no majority.
  `member add INCIDENT NAMES --receive-only` for its 3,000 members left 500 unrestricted, after each repetition too.
- **Cause:** `applyLargeChange` stopped at the first part with an error. Since fix-91, a part that has applied has an error if its source check fails.
- **Fix:** that error has a type, `SourceCheckError`. `applyParts` continues after it, and returns one such error for the members of all parts.
  The same run: 0 of 3,000 unrestricted. The command still fails and says that the change is in effect.
- **Test:** `TestLargeChangeContinuesAfterAFailedSourceCheck` failed with the old loop.
- **Cost:** during an outage, each part waits up to 4.5 s. By calculation, not measured: if every part waits that long, a restriction of more than
  about 32,500 members reaches the request's timeout of one minute. It then fails, says how many parts have applied, and must be split.
