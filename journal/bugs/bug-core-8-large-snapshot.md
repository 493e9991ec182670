# core-8: a follower of a very large range never caught up

- **Found by** an independent tester (a model), of the core, as a lead. Its control failed too, because four groups already exceeded the limit.
- **Shown:** with one range and six groups of 100,000 members, a follower was not ready 60 s after a restart, and `status` said "0 under-replicated".
- **Cause:** a snapshot is one message, and the limit was 64 MiB. `status` judged servers, not replicas.
- **Failed attempt:** with only a higher limit, the follower was still not ready after 60 s. Encoding the snapshot paused the leader until the other follower was
  elected, which encoded one too: 55 snapshots in 54 s, on a loaded machine.
- **Fix:** a message with a snapshot may have 1 GiB. A snapshot of 4 MiB or more is reused for a minute, also in later terms, and the log after it is kept up to the
  snapshot's size. Its message has the leader's applied index; without that, the new test found a follower ready too early.
  `status` counts a replica that is behind a working leader, or cut off from it, as unhealthy.
- **Test:** `TestFollowerCatchesUpFromASnapshotAboveTheOrdinaryMessageLimit`, `TestLargeSnapshotIsEncodedOnceWhileTheLogContinuesIt` and
  `TestReplicaThatCannotFollowItsLeaderIsUnderReplication`. Each fails without its fix. The tester's script passes.
- **Cost:** up to twice the snapshot's size in memory during a catch-up. The follower must have the new release. A range above 1 GiB still cannot be copied, which
  `status` now shows; encoding still pauses the leader once, and `backup` still refuses a range above 32 MiB.
