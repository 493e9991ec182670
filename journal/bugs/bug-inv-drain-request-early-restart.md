# A new server inherited its predecessor's drain if it restarted before it had reached a peer
- **Found by** the author of [inv-drain-request](bug-inv-drain-request-early-clock.md), as its limit.
- **Cause:** any stored record of its own counted as an earlier run that a later request could concern.
- **Fix:** it counts only if the stored table also has a peer that has started.
- **Test:** `TestEmptyDiskThatRestartsBeforeItReachesAPeerDoesNotInheritADrain`. The fix has no cost.
