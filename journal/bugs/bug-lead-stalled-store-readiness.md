# Refuted: a stalled recording store wrongly blocks readiness

- **Lead** from a review of the fix of [operator-4](bug-operator-4-ready-with-one-copy.md).
- **Result.** A server that starts while its own or a peer's recording store is stalled can be unready until that store counts as failed, after 60 s.
  That is intended: the two cannot compare their copies, so stopping a further server is not safe. `TestServerIsNotReadyWhileItsPartnerCannotRestoreIt` requires it.
- **Test.** `TestStalledRecordingStoreDelaysReadinessOnlyUntilItCountsAsFailed` shows the bound, without a change of the code.
