# seeds-12: a restart caused a gap while a talker or a listener could not reach another replica

- **Found by** random scenarios; see [the first entry](bug-seeds-12-late-frames-and-planned-gaps.md). On links of 90 ms, 19 of 60 seeds of a scripted restart had a gap above 200 ms.
- **Causes.** Both were traced with a build that logs every message.
  1. A listener took the route without the stopping replica only from its primary, which was the replica that it could not reach. It asked for a bridge a second after the talker had moved.
  2. The talker left the stopping replica as soon as it had the new route, for a replica that it could not reach.
- **Fix.** A replica that omits itself is believed at once. A talker also sends to the replica that has left the route, until one of the route has acknowledged frames.
- **Test.** `TestRestartWhileListenersCannotReachAReplicaKeepsThePlannedGap`, formerly expected to fail. With the first change 1 of 60 seeds failed (220 ms), and with both none of 150 (at most 150 ms).
- **Cost.** Listeners get the batches of one round trip twice.
- **Not reproduced.** The gap of 740 ms of seed 1502785, which has passed since other changes of timing.
