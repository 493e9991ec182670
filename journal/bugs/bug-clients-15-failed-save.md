# A failed write of alarms or bursts was never repeated

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** Both were lost at a restart, although the directory was writable again before `Close`.
- **Cause:** The saver discarded a state after a failed `Save`.
- **Fix:** It keeps the state, and repeats the write every second and at `Close`.
- **Test:** `TestFailedSaveIsRepeated`.
- **Cost:** `Loop.Close` now also waits for writes in progress.
