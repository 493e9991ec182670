# The alarm that preceded a surge could be the latest, which was then not pinned

- **Found by** a developer (a model), by reading. It is a regression of [fix-60](bug-fix-60-fragments-shrink.md).
- **Symptom.** The alarm that preceded a large update was later than others in it, in 2 of 6 runs with real servers.
- **Cause.** An update is in the order of the latest changes, which include "shown". A page pins the alarms that it receives last.
- **Fix.** The gateway selects the open alarm that was received first, which keeps the order in which the page sorts an update.
- **Test.** `TestAlarmThatPrecedesALargeUpdateIsItsOldest`, which failed in those runs.
- **Cost.** None.
- **Unchanged.** An alarm that is raised while a page reads a large update is pinned at once, until that update's alarms arrive after it.
