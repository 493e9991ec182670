# queue-1 (open): a queued request waits at an idle floor while its server has no capacity

- **Found** as a lead: requests waited 8.2 s at an idle floor on limited links, and the promise is 4 s. That run was not kept; a scripted scenario shows the same symptom.
- **Cause.** The head of a queue waits until its talker's replica has capacity. The previous holder may have used another replica, so its release frees none there, and the wait lasts until another group's burst ends.
  The checker excuses an idle floor between the first and the last `overloaded` of a run, so it rarely reports this.
- **Fix.** None was tried. A grant after 4 s would overload the link and cost the other call its audio, and a refusal would end an acknowledged request for load; both break P8.
  Moving the talker to a replica with capacity would keep all promises whenever one has some, but admission does not select paths.
- **Test.** `TestQueuedRequestOnLimitedLinksWaitsAtAnIdleFloorForAtMostOneLease` is expected to fail.
