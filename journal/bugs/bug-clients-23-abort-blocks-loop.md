# `Abort` waited for a store on the loop

- **Found by:** A reading of the fix of clients-17, then shown by a test.
- **Symptom:** A slow `BurstStore.Save` at `InlineHandset.Close` stopped every handset of the loop. A handset that was added
  again directly after `Abort` lacked the alarm that was still being written.
- **Cause:** `Abort` waited for the bursts on the loop, and not at all for the alarms.
- **Fix:** `Close` calls `done` after the last writes, which run on another goroutine. `Abort` does not wait. `Loop.Close`
  and a further start of the same handset on that loop do. `AddHandset` still calls `Load` on the loop: it returns a handset
  that has its saved alarms, and only `Save` is allowed to block. `Loop.Connect` loads outside the loop.
- **Test:** `TestInlineHandsetWaitsForItsStoreOutsideTheLoop`, `TestRestartAfterAbortLoadsTheLastWrite`.
- **Cost:** A program that calls `Abort` without `Close` must call `Loop.Close` before it exits, or it loses a write in
  progress as in a crash.
