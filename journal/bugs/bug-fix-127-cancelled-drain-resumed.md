# fix-127: a stale peer resumed a cancelled drain on a server with an old disk

- **Found by** an independent tester (a model) of the fix of core-60.
- **Cause.** `resumeDrain` compared a reported drain only with the stored record, and no peer reported the cancellation.
- **First fix, incomplete.** Peers reported a cancellation that they had seen. They forgot it in a restart, and it had no effect after the stale peer's answer.
- **Fix.** Peers report the last record of a server's previous process, whatever its state, and store a cancellation at once. The server follows the newest such record, in
  either direction, until a request or the end of its drain sets its state. So a disk from during the drain does not undo the cancellation either.
- **Tests.** `TestCancelledDrainStaysCancelledAfterItsWitnessesHaveRestarted`, `TestLateWitnessCancelsAResumedDrainUnlessItWasRequestedAgain` and
  `TestDiskFromDuringADrainDoesNotUndoItsCancellation` failed with the first fix.
- **Cost.** One more record in answer to each announcement of a server that has restarted.
- **Open.** The drain stays if it ends, or the server restarts again, before any peer that saw the cancellation answers
  (`TestLateWitnessCancelsAResumedDrainAfterAnotherRestart`, expected to fail). Waiting for every peer would bring back core-60 whenever one is down.
- **Considered, not implemented.** Storing the version of the followed record would pass that test, but a witness that first learns the second process's record forgets the cancellation.
  A complete fix needs the version of the last requested state in the gossiped record, its digest and every peer's stored table. The drain that it would prevent loses nothing and can be cancelled again.
