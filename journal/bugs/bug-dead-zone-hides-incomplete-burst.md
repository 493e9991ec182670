# A listener was never told of some bursts of a dead zone

- **Found** while tracing the last lead of [a rejoin](bug-rejoin-last-frame.md), which an independent tester (a model) of the clients had reported.
  A simulation of random joins, leaves and dead zones had 18 unreported bursts in 300 seeds. Which cause the tester met is unknown.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A range that was split from a list had no request ID. If its burst was incomplete, it ignored every reply and queried forever. This needs no rejoin, and `f440436` has the same code | Every range has an ID from its creation | `TestIncompleteBurstAmongThoseOfADeadZoneIsReported` |
| A list left a burst to its existing range. If that came from a later join, its query excluded the burst by age | That range loses its age limit | `TestQueryOfASlowRejoinDoesNotHideABurstOfTheEarlierJoin` |
| An expired frame after a second rejoin lowered the bound of an earlier departure | The bound stays at the latest known token | `TestExpiredFrameAfterARejoinDoesNotHideABurstOfTheEarlierJoin` |
| A short join learned of a burst's end, and the next played its last frame without a range | A playable frame above all ranges opens one | `TestLastFrameOfABurstWhoseEndAnEarlierJoinSawIsCounted` |

- **Result.** One case remains in 2,000 seeds (`TestRandomJoinsAndLeavesHideNoBurst -rejoin-seeds 2000`, seed 1763). A burst began 30 ms before a leave and ended before the rejoin.
  The player then played one frame that the listener took as expired, and no event followed.
- **Cost.** At most one more query per affected burst.
- **Failed attempt.** Lowering `firstToken` for the last cause: the batch had already lowered it, without a range.
