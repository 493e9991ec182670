# fix-52: after a start on a full disk, a drain said "shutdown is safe" without copying any recording

- **Found by** an independent tester (a model), in the fixes of readiness and of files-1.
- **Symptom.** Two servers restarted on full recording volumes, and were drained in turn. 10 and 17 of 200 stored bursts were gone.
- **Cause.** The index did not open without free space, and an unreadable store counted as drained.
- **Fix.** A full volume opens read-only, and reopens once it has space. The drain of a store that cannot be read tells every peer
  that the copies here are lost, and ends when each has confirmed its pass. It uses the existing calls.
- **Tests.** `TestFullVolumeOpensForReadingAndWritesOnceThereIsSpace` and `TestDrainOfAnUnreadableStoreWaitsForItsPartner` fail without
  the fix. The tester's script keeps 200 of 200.
- **Cost.** Such a store cannot name its partners, so its drain waits, and logs a warning, while any other server is down or has a failed
  store. Peers of `f440436` are told, but cannot confirm.
