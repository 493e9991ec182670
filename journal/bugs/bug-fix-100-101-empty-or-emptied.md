# fix-100, fix-101: a store confused an unused index with an emptied one

An independent tester (a model) found both in the fix of fix-71.

| | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| fix-100 | After the restart of a server without records, exports failed and a failed store's drain did not end | It awaited the failed store | A graceful stop writes the lineage, and an empty index with the current one has lost nothing | `TestRestartOfAStoreWithoutRecordsIsNoLoss` |
| fix-101 | 30 of 30 stored bursts got 404 | Only the peers' memory showed an earlier run | The server's own stored record does too | `TestEmptiedStoreDeniesNoBurstAfterItsWitnessesHaveRestarted` |

- **Cost.** One commit at the first stop of an unused store.

## A wiped store, or an unused one after a reboot

- **Cause.** It cannot know what it shared with a failed store, so it awaited that store, and blocked its drain.
- **Fix.** A failed store already collects each peer's confirmation that their copies are replaced. It now returns that to the peer's later runs, as `are_copies_replaced`.
- **Test.** `TestLossAfterTheReplacementOfAFailedStoresCopiesDoesNotBlockItsDrain`.

## A restart of the failed store's server

- **Cause.** The confirmations were in memory, and the wiped peer could not repeat its own.
- **Fix.** They are also in a file of the runtime directory. A new lineage empties it, and the store removes it when it opens, before any write.
- **Tests.** `TestFailedStoreDrainsAfterItRestartedTogetherWithAWipedOne`, which was expected to fail, and `TestConfirmedPeersOutlastARestartUntilTheVolumeOpens`.
- **Cost.** A failed store reads that file every 5 s.
- **Still open** after a reboot. In the data directory the file could be an old copy, from before the store worked again and shared further bursts with the wiped one.
  The drain would then declare their last copy safe to discard. `TestFailedStoreDrainsAfterItRebootedTogetherWithAWipedOne` is expected to fail.
