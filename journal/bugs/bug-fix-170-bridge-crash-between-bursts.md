# fix-170: a listener whose bridging replica crashes between bursts misses whole bursts

- **Found by** an independent tester (a model), in the media path. Listeners that could not reach one replica lost 2 to 8 s after another was killed while the group was silent.
- **Cause.** Only the primary bridges. After its crash no frame arrives, so the listener detects no silence and waits for its refresh, up to 12 s.
  It ignored the hint of the next burst, since it already knew that the talker's replica was unreachable.
- **Fix.** Such a hint of an unseen token makes the listener probe its parents.
- **Test.** `TestCrashOfTheBridgingReplicaBetweenBurstsCostsUnderOneSecond`. After cuts of 15 to 40 s, the first frame played 1.5 to 6.7 s after the press before, and within 470 ms now.
- **Cost.** One probe of the reachable replicas per listener that gets such a hint.
- **Second cause.** A replica sent hints only for its subscribers. If it restarted during the cut, or the subscription expired (48 s), there was none.
- **Second fix.** Its hints also name the members of a small group that have no subscription, and the other replicas pass them to those that subscribe there. It omits them during its warm-up, in which the talker uses another replica too.
- **Test.** `TestCrashOfTheBridgingReplicaAfterSubscriptionTimeoutCostsUnderOneSecond`: three of four runs played nothing for 3 s before. The tester's script was not kept, so it was not rerun.
- **Cost.** A burst in a group with offline members takes about 8 more datagrams between servers, or 16 if over 56 members are offline.
- **Rejected.** A bridge at both reachable replicas, which would double the listeners' traffic after every crash until the route changes.
