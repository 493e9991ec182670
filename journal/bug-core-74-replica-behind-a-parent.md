# core-74: in a large group, a restart and a later crash of the talker lost 10 to 15 s of speech

- **Found by** an independent tester (a model) of the core.
- **Cause.** The fix of [stores-71](bug-stores-71-frames-of-a-restarted-server.md) watches the sessions that acknowledge frames. In a large group those end at fan-out servers, which hide a replica's restart.
- **Fix.** The handover of [core-70](bug-core-70-frames-of-a-crashed-talker.md), at the cost stated there.
- **Test.** `TestRollingRestartKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater`.
- **Still open** if the replica crashes. The fan-out server would have to tell the talker that its replica has changed; that was not tried.
  `TestCrashOfAReplicaKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater` is expected to fail.
