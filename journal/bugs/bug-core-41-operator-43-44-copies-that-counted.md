# core-41, operator-43, operator-44: a missing copy counted towards readiness or a drain

Found by two independent testers (models), of the core and of the operator's tools. Each lost a disk directly after `/readyz` or "shutdown is safe".

| ID | Loss | Cause | Fix |
|---|---|---|---|
| core-41 | 120 of 2,412 answers of `heard` | A further receipt moved a report to a new partner, which lacked the earlier ones for 15 s. The pass for the wiped partner no longer visited it | The new partner is unverified, and the server confirms no catch-up until that pass has succeeded |
| operator-43 | Up to 40 of 110 bursts | A drain named a new partner, and then discarded its own damaged audio. Its next pass had nothing to do | The partners of discarded records must confirm, as for an unreadable store. They first verify their new partners |
| operator-44 | Up to 46 of 109 bursts | The digests of the index agreed, although the segment files were deleted | A store discards such records before its catch-up, and their partners are unverified |

- **Tests.** The last three of `recording_lost_copy_test.go`, which failed before. That of operator-44 failed only with a slow disk; otherwise the first expiry pass won the race.
- **Cost.** Readiness waits for one read per segment. The drain of damaged audio took 6 s in the test, and waits while a partner of it is down.
- **Limit.** Audio that is overwritten in place is found by a read or by the scrub, not before readiness.
