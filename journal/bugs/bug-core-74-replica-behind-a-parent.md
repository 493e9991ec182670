# core-74: in a large group, a restart and a later crash of the talker lost 10 to 15 s of speech

- **Found by** an independent tester (a model) of the core.
- **Cause.** The fix of [stores-71](bug-stores-71-frames-of-a-restarted-server.md) watches the sessions that acknowledge frames. In a large group those end at fan-out servers, which hide a replica's restart.
- **Fix of a stop.** The handover of [core-70](bug-core-70-frames-of-a-crashed-talker.md), at the cost stated there. It left a replica's crash open.
- **Fix of a crash.** A talker saves its burst from the first acknowledgement that may have passed through another server: its route is delegated,
  or the cause is `AckAfterServerDelay`. Servers of `f440436` send both signals.
- **Rejected.** A flag with which the fan-out server reports a change of its replica. A crash also moves the talker to another fan-out server,
  after which the first one acknowledges nothing, and servers of `f440436` would not set it.
- **Tests.** `TestRollingRestartKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater`, whose talker stays down so that only the handover can pass it,
  and `TestCrashOfAReplicaKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater`.
- **Cost.** The talker of a group of over 96 members rewrites its burst file every 500 ms. So does any talker for the rest of a burst after its replica has stalled.
