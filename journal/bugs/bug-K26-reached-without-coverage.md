# K26: a member without coverage counted as reached (partly open)

- **Found by:** The project's own documents.
- **Symptom:** In the simulator, a member was still reached 16 s after it had lost coverage. The bound was 48 s.
- **Cause:** Every subscription counted until it expired, which allows for three missed refreshes.
- **Fix:** A server lists a listener only while its latest refresh is at most 15 s old.
- **Open:** Those 15 s, and the 10 s in which an idle page notices a silent loss. An idle handset sends nothing sooner.
- **Test:** `TestMemberIsNotReachedOnceItsRefreshesAreOverdue`, which also finds no false "not reached" at 5% loss.
  `TestMemberWithoutCoverageForFiveSecondsIsNotReached` is expected to fail.
- **Cost:** A handset whose refreshes are all lost is "not reached", although its downlink may work.
- **Attempt, not kept:** Each query sent path challenges to the listeners that were silent for 4 s, waited 750 ms, and listed those heard within 5 s. Both tests passed, with no false
  "not reached" in 20 queries of 100 members at 5% loss or 400 ms each way. A console's poll raised the members' idle datagrams 2.6 times (3.5 times at 400 ms).
  The wrong answer only shrinks from 15 s to 5 s, and the challenges of a large incident would need pacing against its audio.
