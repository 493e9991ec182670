# A connected member was `offline` after a restart, and while its membership was in transit
- **Found by** a code review (a model); reproduced in the simulator.
- **Cause:** a restarted registrar answered before its handsets had returned. And a registrar listed only handsets whose records had the group.
- **Fix:** for 30 s after a restart of a replica of its record, a member without evidence is `unknown`. The group's answer names the members whose assignments are in its outbox, and the query asks their registrars for them.
- **Rejected:** `unknown` for every member in transit, which makes the answer after each change depend on timing; and a second query for all offline members, which every poll of a console would pay.
- **Tests:** `presence_restart_test.go`.
- **Cost:** a member that is really offline reads `unknown` during those 30 s. 48 bytes per member in transit.
- **Limit:** a server that returns with an empty disk does not know of its own restart when it is the one that is asked.
