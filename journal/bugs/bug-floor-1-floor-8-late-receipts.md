# Receipts arrived late or never, and `heard` inferred an absence

- **Found by:** an independent tester (a model).
- **How it showed:** `offline` for bursts that a handset played whole while it changed its group every second, and 25 s of delay after a long dead zone.
- **Cause:** Each state gave the request a new ID, so the reply to the previous one was ignored. A backlog left at one datagram per flush, oldest first.
- **Fix:** A reply acknowledges its own round. Each receipt has a due time, a late one or a backlog is stored at once, and the latest bursts go first. A missed burst ends the join, so two states cover a dead zone of any length.
- **Test:** `TestAnswersAgreeWithThePlayoutUnderFaults`, `TestReportsAreNotDelayedByThoseOfALongDeadZone`.
- **Cost:** Up to one more request per join. See [the design](../heard-covering-reports.md).
