# fix-123: a rebooted store awaited a server of its own site

- **Found by** an independent tester (a model) of the stores' fixes. After a site's power failure, one server that stayed down failed every export and blocked its neighbor's drain.
- **Cause.** A store in a new lineage awaited every peer that had not failed according to its own disk.
- **Fix.** It awaits only the peers that may have a second copy.
- **Test.** `TestRebootedStoreAwaitsNoServerOfItsSite`. The fix has no cost.
- **Still open.** A peer of another site that fails while the store is down is still awaited. Exempting it would let an old disk deny the bursts that the two shared.
  `TestRebootedStoreAwaitsNoServerThatFailedWhileItWasDown` is expected to fail.
- **No fix exists** with two writes per burst. In one execution the two store a burst, confirm it and lose power before any third server has heard of it, and the store returns with a copy from just before that burst.
  In the other they lose power just before it. Every running server has the same disk and messages in both, and an export may succeed only in the second.
