# A page that began to watch a floor during a burst was told that it was free

- **Found by** a developer (a model), from reading. The first suspect, a standby's `isReported`, is not the cause.
- **Symptom.** After a sign-in or a change of the primary gateway, "Floor is free" until the next frame, or for up to 3 s if the holder had paused.
- **Cause.** A gateway does not read a floor while its pages receive the burst, and gave a new watcher its last result, from before the grant.
- **Fix.** It discards that result and reads the floor.
- **Test.** `TestPageThatArrivesDuringABurstIsNotToldThatTheFloorIsFree`.
- **Cost.** At most one read per burst and gateway.
