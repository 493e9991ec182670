# operator-203: the audit log lost confirmed entries after its volumes were full

- **Found by** an independent tester (a model). With `data/audit` full on all servers, changes and alarms succeeded. After a restart 35 of 97 entries were missing, and the log read as complete.
- **Cause.** A record that the audit store did not take was only in memory. A range keeps just its last 64 KiB of records, and an alarm none.
- **Fix.** A record that the store has not taken within 200 ms is written to a second store, `data/audit-overflow`, and deleted there once the first has it. A start replays it. The first record that is dropped at the queue's limit of 256 MB leaves an `audit.gap` there.
- **Rejected.** Refusing changes: a full audit volume would then block revocations and alarms. Marking the log only: the entries would still be lost. The alarms' or the ranges' store as the second disk: each has one writer, and the previous release refuses unknown keys.
- **Tests.** `TestRecordsSurviveRestartsWhileOneOfTheDisksIsFull` (random sequences) and `TestAuditEntriesSurviveARestartOfServersWhoseAuditStoresHaveFailed` (processes). The tester's script finds 0 of 97 missing.
- **Cost.** One more Pebble store per server, which is idle while the audit store takes under 200 ms.
- **Left.** If both stores take no writes while the ranges' store does, a restart still loses what is beyond a range's last 64 KiB, and the alarms' entries.

## The same clock as the recordings

The audit log expired by one server's wall clock, and alarms by the ring's time, which follows a step of most clocks. Both now use
`Overlay.GetExpiryTime`. Tests: `TestEntriesExpireByTheExpiryTimeAndNotByTheWallClock`, `TestAlarmsDoNotExpireByAStepOfTheWallClocks`.
