# fix-164 to fix-166: gaps in core-70 and fix-100

An independent tester (a model) of the fixes found them.

| | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| fix-164 | A stop on a link of 4 Mbit/s lost up to 7 of 8 crashed talkers' bursts | The calls to the replicas outlasted the stop | After 3 s the local store gets the frames | `TestStopStoresTheFramesLocallyIfItsLinkIsTooSlowForThem` |
| fix-165 | After a rollback, an export had 56 of 72 bursts, and a drain released their last copy | `f440436` opens the store without removing its confirmations | They count only if the stored record of the previous run has version 3 | `TestRunOfAnEarlierReleaseInvalidatesTheConfirmations` |
| fix-166 | Bursts that awaited disk space got 404 | The retries ended at the original expiry of a deleted group | The range confirms the expiry first | `TestRaiseForADeletedGroupAppliesToFramesThatAwaitDiskSpace` |

- **Failed attempt** at fix-164. Only starting no call after the deadline passed the tester's script twice, but not the new test: a call's timeout grows with its size.
- **Cost.** On a slow link, a stop stores partial recordings also of talkers that continue.
