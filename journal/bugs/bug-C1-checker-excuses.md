# C1 (storm-1, K108, K110 to K112): the checker excused what no fault explained

Found by an independent tester (a model), in a storm, and by reading the checker.

| Excuse | Now | Doctored history |
|---|---|---|
| All pending failures shared a gap, and the return of a server counted as one | Only failures that began within 1 s of each other do | "the return of one server lends no allowance…", "failures that are seconds apart…" |
| A failure at the end of a gap explained all of it | It explains no frame that was overdue before it | "a failure explains no frame that was overdue…" |
| Any server fault excused a frame later than 400 ms | Nothing does | "frame is late during a failure" |
| One `cut_access` suspended P4 for everyone | Only for the handsets that it names | "another handset is cut off from a server" |
| The alarms' clock stopped for a whole partition or site loss | It stops only while no server runs | "alarm waits for the end of a partition", "alarm waits although some server runs" |
| Alarms had 2 s | Also 1 s from a server's confirmation | "alarm is late after a server has confirmed it" |
| A seed's last burst passed with half of its frames | It may lose 200 ms | |

Four existing cases asserted the old excuses in their permitted half. They now permit only what is within the limit.

Seeds 1 to 1,500 had one new failure, 396, and that was the tracker's: it counted a server that was added during a total outage, and had never joined, as reachable.

**Not done.** A history does not name the servers of a path, so the failure of any server can still explain up to 1 s for any listener.
