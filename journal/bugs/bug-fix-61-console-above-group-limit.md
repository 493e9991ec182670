# fix-61: a console with more than 256 groups and incidents was disconnected in a loop

- **Found by:** an independent tester (a model), in the fixes of the page.
- **Symptom:** A dispatcher in 200 groups and 60 incidents saw "Not connected" and could not talk, also after a reload.
- **Cause:** The gateway took `ErrTooManyGroups` for a protocol error. `Connect` failed on the stored selection too, also for a Go application.
  Groups that were joined first kept out a new incident and the selected group.
- **Fix:** Such a selection applies. Its 256 groups of highest priority are joined, and the others get `EventJoinRefused`. The page always watches the selected group's floor.
- **Test:** `TestSelectionAboveTheLimitJoinsTheGroupsOfHighestPriority`, `web/e2e/group_limit.test.ts`.
- **Cost:** The last scanned groups are not heard until an incident closes. The console's heading shows "256 of 260 groups", and their tiles say "Cannot listen".
- **Failed attempt:** The first version showed "Limited", because the floors beyond the watch limit counted as overdue.
