# `EventBurstMissed` preceded the last frames of its burst

- **Found by:** an independent tester (a model).
- **How it showed:** A notice for a burst that then played whole, or with too low a count after a leave and a join.
- **Cause:** A server's answer ended the playout, although the last batch had not expired.
- **Fix:** A handset that has lost nothing, or has just left or joined again, waits for that expiry.
- **Test:** `TestAnswerThatOvertakesTheLastBatchIsNoMissedBurst`, and the notices of `TestAnswersAgreeWithThePlayoutUnderFaults`.
- **Cost:** Those notices are up to 0.4 s later.
