# fix-114: three kinds of unseen incident gave no notice

- **Found by** an independent tester (a model), in the clients. One of them is the remainder of [clients-80](bug-clients-80-reopened-incident-hides-bursts.md).
- **Cause.** A tombstone was ignored if its name was still joined, or if it came with the first profile. A reopening replaces the tombstone, and
  the query after a new membership covered only the latest one.
- **Fix.** Every new tombstone is queried. In a late first profile, those are new that are younger than the run by `HandsetProfile.sent_at_ms`.
  `ListRequest.unassigned_age_ms` adds each membership with a burst since the last profile that lacked the group.
  A listed burst is also reported if a later membership has a range of its token, and so is one that began within 400 ms of a removal. Random runs found both.
- **Tests.** The four of `reopened_incident_test.go`, and `TestListedBurstIsQueriedAlsoInTheRangeOfALaterMembership`, which failed before. The scripts of both finds pass.
- **Cost.** Two fields, which earlier releases ignore. Both cases depend on the servers' wall clocks (K16).
- **Rejected, not built.** Querying all eight tombstones of a first profile, which would add to the load of a mass connection.
