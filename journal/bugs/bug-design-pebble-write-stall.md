# A write of the recordings' index waited forever after a failed compaction

- **Found by** an independent reviewer (a model), by reading.
- **Cause.** Pebble blocks a write at `L0StopWritesThreshold` until a compaction ends. A failed store grants no compaction, and Pebble's wait cannot be cancelled.
- **Fix.** Pebble's threshold is off for such a store. `Database.WaitForCompactions` applies the same limit before each write, and returns the store's failure. It reads Pebble's metrics only after a flush.
- **Test.** `TestWriteThatWaitsForTheCompactionOfADamagedTableReturns`.
