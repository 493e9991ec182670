# fix-143 (open): during an outage, `member add INCIDENT X` drops a restriction of X's group

- **Found by** an independent tester (a model), in the directory.
- **How it showed:** while X's record had no majority, 41 of 704 command sequences ended differently. In 39, X kept too many permissions. In 2, a confirmed priority was lowered.
- **Cause of the 39:** `awaitLapses` covers only restrictions. Another addition keeps the stale permissions and ends the selection.
- **Attempt:** without the `requestsRestriction` condition in `listRestrictedByName`, only the 2 remain. It is not adopted: every addition would wait and could fail during an outage, and the scenario tests were not run.
- **Test:** `TestAdditionByNameKeepsARestrictionThatAnOutageDelays` is expected to fail.
