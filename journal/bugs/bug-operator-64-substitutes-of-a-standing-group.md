# operator-64: a retention in mode `merge` or in a batch missed `storm~2`

- **Found by** an independent tester (a model) of the operator's tools. The change was confirmed, and the burst expired.
- **Cause.** Only a single change in mode `update` reached the substitutes, and a standing group counted as having none.
- **Fix.** Both routes and the modes `update`, `merge` and `replace` share one path. The search of a standing group waits 200 ms for the
  substitutes' ranges, and then includes each unread name for which a reachable store has a burst.
- **Rejected.** Treating the unread names as an incident's search does would fail the exports of standing groups during an unrelated outage.
- **Test.** `TestEveryRetentionChangeReachesASubstitute`, which failed on the old code.
- **Cost.** 15 reads per name. With six servers on one machine, 1,000 retention changes take 0.7 s instead of 0.04 s; one query per range
  would need a new field. While a substitute's range has no majority, a search takes 0.22 s instead of 0.02 s, and a retention change is applied
  to the group but gets status 503.

## A substitute whose stores are down too

- **Symptom.** The standing group's export wrote no recording and succeeded.
- **Fix.** The page includes the unreachable servers, and the error, of the search for each unread name.
- **Test.** `TestSearchOfAStandingGroupIsPartialWhileTheStoresOfASubstituteAreDown`.
- **Cost.** The one rejected above: an export fails while two replicas of any of the 15 names' ranges are down. Nothing reachable says whether such an incident exists.
