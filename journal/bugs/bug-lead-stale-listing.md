# The list of recordings omitted a burst that was just confirmed as stored

- **Found by** an independent tester (a model), as a lead: 0.18 s after the confirmation, with 500 ms of delay between servers. It was reproduced only in the simulator.
- **Cause.** A request shared a listing that was running or 100 ms old. That listing waited for a slow server, and had read the others before the burst.
- **Fix.** A request for the newest bursts uses only a listing that starts after its arrival. Requests that arrive during one share the next.
- **Test.** `TestListHasEveryBurstThatWasStoredBeforeTheRequest`. Its first version, with equal delays between all sites, passed without the fix.
- **Cost.** Such a request can wait for two listings. A server still runs one at a time per query.
