# fix-72: with one failed store, a later removal made every export fail

- **Found by** an independent tester (a model), in the fix of operator-42.
- **Symptom.** Exports named both servers as unreachable, although every burst was served.
- **Cause.** A store that had not opened never announced a `RepairedLossNumber`.
- **Fix.** It asks its peers whether they have replaced its copies, and announces the loss of a peer that had confirmed that.
- **Rejected.** Announcing every loss: the failed store may have the only copy of a burst.
- **Test.** `TestRemovedStoreIsUnreachableOnlyIfItDependedOnAFailedStore`.
- **Wrong turn.** The first version did not tell the peers of the failure. If a store failed while it ran, they confirmed without copying
  (`TestStoreThatFailsWhileRunningHasItsCopiesReplaced`). So did a peer that had lost its own copies (`TestEmptiedStoreDeniesNoBurstOfAFailedStore`).
- **Cost.** One call per unconfirmed peer every 5 s. The confirmations are in memory, so exports still fail if the server with the
  failed store restarts between the other's crash and its removal.
