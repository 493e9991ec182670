# operator-41: the drain of a read-only store skipped bursts whose retention had been raised

- **Found by** an independent tester (a model) of the operator's tools, in the fix of fix-52.
- **Symptom.** Two servers restarted on full volumes, the retention was raised, and the earlier expiry passed. 8 of 18 stored bursts got 404,
  and were gone after two drains that said "shutdown is safe".
- **Cause.** Such a store cannot write the new expiry. Repair passes took every stored expiry as final, and so did reads up to `verifiedUntil`,
  which a failed raise did not move back.
- **Fix.** A stored expiry is final only before `verifiedUntil`, for repair as for reads. A failed raise moves that back. A repair pass reads the
  retention of the records after it, offers them with the raised expiry, and fails if it cannot tell whether one has expired.
  A raise that the disk refuses stays in memory, where reads apply it, so the store also serves those bursts.
- **Rejected.** Copying the records with their stored expiry: the new store would deny them for up to an hour, and would get expired audio too.
- **Tests.** `read_only_store_test.go`; the first two fail without the fix.
- **Cost.** A drain waits for the range of a group that has such a record. Until it has space, the store repeats its retention pass every 5 s,
  and answers 503 instead of 404 for a burst that has expired since.
