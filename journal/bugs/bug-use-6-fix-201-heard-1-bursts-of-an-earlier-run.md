# use-6, fix-201, fix-202, heard-1: `ReportMissedAfter` gave wrong answers about an earlier run

- **Found by** independent testers (models) of plain use and of the fixes, with real processes.
- **Symptom.** `offline`, "played nothing", of a burst that a crashed run had mostly played (use-6, fix-201), or that an earlier run had not joined (fix-202, heard-1).
- **Cause.** After `ReportMissedAfter`, a run sent exact counts of 0 for bursts before its start, of which it knows nothing.
- **Fix (use-6, fix-202).** The count of the first such burst is a lower bound. Servers drop a lower bound that an exact count reaches, so an earlier run's report stays valid. With only a bound of 0,
  they answer from a `CLOSED` or `NOT_JOINED` state that lasted throughout the burst, and otherwise `unknown`. The handset's metrics count the burst as before.
- **Tests.** `TestBurstThatACrashedRunPlayedInPartIsUnknown` and `TestFirstBurstThatAnEarlierRunHadNotJoinedStaysInAnotherGroup` failed before. `TestDeliveryIsTrueOrUnknown` has the servers' rules.
  The scripts of use-6, fix-200 and fix-202 pass.
- **Cost (heard-3, open).** After a crash or a close without coverage, that first burst is `unknown` even if the handset was off for all of it. A server of an earlier release lets its bound override earlier reports and states.
- **First failed attempt.** The same bound without the servers' rules overrode earlier reports (fix-200).
- **Second failed attempt (fix-201 and heard-1, open).** Lower bounds for all bursts before the run passed the scripts of fix-200 to fix-205, and the tests of fix-201 and heard-1. But every burst between a crash
  and the restart became `unknown`, so `TestBurstsAfterACloseAndTheSecondAfterACrashAreOffline` failed. Both need the time at which the earlier run ended, which only the application can store.
- The tests of heard-1, heard-3 and fix-201 in `known_issue_heard_test.go` are expected to fail.
