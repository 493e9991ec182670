# operator-63: an interrupted drain, removal or recovery was not audited

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** the handler stored the entry after its wait, which ends when the client disconnects. The operation went on.
- **Fix:** `awaitOperation` stores the entry from the operation's own callback, also for a restore. It starts nothing for an abandoned request.
  A removal and a recovery check that again after their probes, since a late removal would revoke the keys of `replace-server`.
- **Other calls between servers,** by reading: `drain` has a deadline, the audit transfers only add entries, and the other operations only read. Revoking a hold names its token.
- **Tests:** `TestDrainIsAuditedAlthoughItsClientHasDisconnected` failed on the old code. Also `TestRemovalAndRecoveryChangeNothingOnceTheyAreAbandoned`.
- **Cost:** an interrupted `recover` leaves more ranges to its repetition.
