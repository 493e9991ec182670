# fix-170: a listener whose bridging replica crashes between bursts misses whole bursts (partly fixed)

- **Found by** an independent tester (a model), in the media path. Listeners that could not reach one replica lost 2 to 8 s after another was killed while the group was silent.
- **Cause.** Only the primary bridges. After its crash no frame arrives, so the listener detects no silence and waits for its refresh, up to 12 s.
  It ignored the hint of the next burst, since it already knew that the talker's replica was unreachable.
- **Fix.** Such a hint of an unseen token makes the listener probe its parents.
- **Test.** `TestCrashOfTheBridgingReplicaBetweenBurstsCostsUnderOneSecond`. After cuts of 15 to 40 s, the first frame played 1.5 to 6.7 s after the press before, and within 470 ms now.
- **Cost.** One probe of the reachable replicas per listener that gets such a hint.
- **Open.** A replica sends hints only for its subscribers. If it restarted during the cut, or the subscription expired (48 s), there is no hint, and the loss remains.
  The tester's script restarts that replica before its second crash, so it still fails there: 7 of 980 playouts, none of them after the first crash.
  `TestCrashOfTheBridgingReplicaAfterSubscriptionTimeoutCostsUnderOneSecond` is expected to fail.
- **Not tried.** A bridge at both reachable replicas, which would double the listeners' traffic after every crash until the route changes.
  Or a hint for each member without a subscription, which the other replicas would pass to those that subscribe to them.
