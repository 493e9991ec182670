# K47 to K49: a range refuses grants although two of its three servers run

From the project's own audit. They stay open, because a grant in these states can repeat a token.

| | State | Why no rule can resume |
|---|---|---|
| K47, K48 | A has rebooted. B is down or empty. C runs | Suppose A's disk is an old copy, and A and B committed a grant that C lacks. A and C then see exactly the same disks and messages as after a plain reboot. Only the lineage marker tells the two apart, and a reboot erases it |
| K49 | C was removed as a voter, A and B went on, and one of them fails | The survivor holds every committed entry, but cannot know that the other is stopped. If either could go on with C, safety would rest on C remembering which, and C may reboot as in K48 |

`marker_directory` is a counter outside the disk that survives a reboot, and resolves all three: see [replica-recovery.md](../replica-recovery.md). Without it, keeping C as a voter resolves K49,
but then a reboot during C's long failure stops the range, as in K48.

`known_issue_availability_test.go` has the three tests.

## Seeds of `f440436` that the checker reported as having a majority

| Seed | Trace |
|---|---|
| 51117379 | Two ranges were in a joint configuration of four servers when one disk filled, and stayed there until it was freed. They had lost a voter after a hold-down of 3 s, so the outgoing half probably had two voters, which is K49. The halves were not printed |
| 51125717 | Two disks were wiped while range 0 entered a joint configuration with them. It had answered the scenario's operator just before, and needed a second `recover`, which that operator never runs |
| 51100397 | Two servers failed within 0.4 s, and a member of a large group lost both parents: K72 |
