# A store that could not be read was never read again, and was overwritten

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** After one EIO at the start, a saved alarm was not sent. With an unreadable file, a new alarm replaced the
  unsent one.
- **Cause:** `loadState` reported the error and continued with an empty state.
- **Fix:** A state replaces only what the handset has read. A failed read is repeated every second, and its alarms or bursts
  are then added to the running handset. Meanwhile a file's writes go to a second file with the suffix `.new`, which the next
  complete write removes. The SIP gateway keeps the handset until then.
- **Test:** `TestUnreadableAlarmFileLosesNoAlarmOfEitherRun`, `TestFailedLoadIsRepeated`.
- **Cost:** An application's own store gets no write while it cannot be read, and `EventAlarmStoreFailed` says so. `f440436`
  ignores a `.new` file.
- **Also tried:** Concatenating the two encoded states was rejected: a damaged old state would make the new one unreadable
  too.
