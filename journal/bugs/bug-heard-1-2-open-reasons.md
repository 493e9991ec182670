# heard-1, heard-2: two imprecise answers of `heard` (open)

An independent tester's (a model's) random workload showed both, before and after the fixes of use-1 to use-8. Their tests in `known_issue_heard_test.go` are expected to fail. heard-1 and fix-203 were worked on later, and have their own files.

| | Symptom | Cause | Why it is open |
|---|---|---|---|
| heard-1 | `other_group` becomes `offline` after a restart with `ReportMissedAfter` | The new run does not know the earlier one's joins, and a receipt outranks a state | Preferring the state would give `other_group` to a handset that misses a reopened incident without coverage |
| heard-2 | `unknown` for a member that is removed before it has learned of the burst | A removed member may not list bursts, so it has no token to report | The servers would have to name bursts to a removed member |

Another found fix-203: a member that is removed during a burst reports nothing of it, because the refused query ends its range. Sending the count then would be wrong if it returns within that burst.

heard-1 was also reported as fix-202. No fix of heard-2 was implemented. The same workload reported a few differing frame counts of replayed bursts, and members without an answer; those were not traced.
