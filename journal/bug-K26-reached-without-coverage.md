# K26: a member without coverage counted as reached (partly open)

- **Found by:** The project's own documents.
- **Symptom:** In the simulator, a member was still reached 16 s after it had lost coverage. The bound was 48 s.
- **Cause:** Every subscription counted until it expired, which allows for three missed refreshes.
- **Fix:** A server lists a listener only while its latest refresh is at most 15 s old.
- **Open:** Those 15 s, and the 10 s in which an idle page notices a silent loss. An idle handset sends nothing sooner. Probing at each
  query was not built: a console polls, and would keep 2,000 radios awake.
- **Test:** `TestMemberIsNotReachedOnceItsRefreshesAreOverdue`, which also finds no false "not reached" at 5% loss.
  `TestMemberWithoutCoverageForFiveSecondsIsNotReached` is expected to fail.
- **Cost:** A handset whose refreshes are all lost is "not reached", although its downlink may work.
