# operator-79: four leads in upgrades

An independent tester (a model) of the operator's tools reported them.

| Lead | Cause | Outcome | Test |
|---|---|---|---|
| An export into a directory of `e83e423` is refused | It has no manifest | Refuted. `e83e423` refuses every directory that is not empty, and `f440436` has the present check. The directory stays unchanged | |
| A backup of `69fb68a` duplicates an audit entry | Its snapshot names 20 members, and a replay of its log all, so the IDs differ | Fixed. A page omits the abbreviated entry if the archive has the complete one. Abbreviating the replay was rejected: it loses names, and differs from `f440436` | `TestPageOmitsAnAbbreviatedCopyOfAnEntry` |
| `renew-server HOST` is refused | Unlike `replace-server`, it did not expand the name | Fixed | `TestRenewServerAcceptsAHostName` |
| `drain --cancel` of a server of `f440436` lowers the cluster version from 3 to 2 | A drained server does not count for that version | Fixed. An upgraded server refuses the command until the drained one is upgraded | `TestDrainedServerOfAnEarlierVersionReturnsOnlyAfterItsUpgrade` |

The tester's script for the last lead showed no wrong answer in either variant. But the returned replica lacks the state of version 3, such as
the root key of the tickets, so replicas would differ.

- **First attempt.** Comparing the version in the membership record refused an upgraded server too, because a drained one announces nothing. The server is now asked.
- **Rejected.** Counting drained servers for the cluster version: before version 3, a removed server's record is the same, so it would block the upgrade forever.

## A cancellation at the earlier release's own URL

- **Cause.** It runs only that release's code, and is not refused. A removed server that returns has the same effect.
- **Fix.** A range knows whether it has state of version 3: a directory command or import of minor version 3, or a root key. Its leader then plans
  the handoffs without the earlier servers that have no vote. The directory's snapshot has minor version 3 from then on, which `f440436` accepts.
- **Rejected.** A cluster version that never falls: servers that missed the drain's end would disagree on it, and so on the placement.
- **Test.** `TestOutdatedServerGetsNoReplicaOfARangeWithStateOfVersion3`. With the tester's script and that URL, the real `f440436` got no replica, and 3 after its upgrade.
- **Cost.** Until that upgrade, `status` shows those ranges in handoff. With three servers they keep two voters.

## A command from a server that has not learned of the return

- **Cause.** Such a command of version 3 could commit after the returned server had a vote. The leader cannot always refuse it, since it may be that server.
- **Fix.** A store or an import carries its sender's cluster version. The sender avoids the servers below it, and a replica neither proposes nor forwards it while its range has one.
  A command that precedes the new learner in the log is applied first, so the learner is removed again. The API also refuses a snapshot that `restore` had prepared for version 3.
- **Test.** `TestDelayedCommandOfVersion3ReachesNoOutdatedReplica` failed on the old code. It replaces the expected failure, whose sender already knew of the return. The API's refusal has no test.
- **Cost.** Two bytes per request. Such a change fails after 5 s, and its repetition uses the earlier format. At the end of an upgrade, a change can wait until its leader has heard of the last server's version.
