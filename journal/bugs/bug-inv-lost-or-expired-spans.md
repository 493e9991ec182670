# inv-lost-or-expired: a lost recording read as expired

- **Found by** the project's journal, and listed by an independent tester (a model).
- **Cause.** A span of tokens had only the expiry of its first recording, as granted. The next grant after that time dropped it.
- **Fix.** A span also has the start and the expiry of its last recording, and lasts until that one expires under the group's history of retentions.
  A raise does not revive a span that had expired before it. The controller names the expired spans in the command, because replicas may differ in the overlay's retention.
- **Tests.** `TestLostRecordingReadsAsLostUntilTheEndOfItsRaisedRetention`, `TestRecordingIsExpectedUntilItsOwnExpiry`, and the model in `TestSpansExpectEveryUnexpiredRecordingAndNoneThatExpiredLongAgo`.
- **Cost.** Two times per span, at most 64 spans per group instead of 32, and 3 bytes per grant. `FloorCommand.expired_spans` needs cluster version 5.
- **Still open.** The error has changed its direction. After a double loss, an expired recording reads as lost while a later one of its span is retained
  (`TestRecordingIsNotExpectedAfterItsOwnExpiry`). An exact answer needs a time per burst in the floor's state.
  Spans from before the upgrade, and raises for a closed or deleted group, follow the earlier rule. Searches still warn after events that lost nothing, and empty holds still read as lost.
