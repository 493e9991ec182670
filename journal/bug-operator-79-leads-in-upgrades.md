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
- **Limit.** A command that is sent to the earlier release's own URL runs only that release's code, and is not refused.
