# fallback-303: the drain of the last server of the earlier release never ended

- **Found by** an independent tester (a model) of the fix of tools-1, which caused it. It showed in 2 of 5 runs with 40 ms for each fsync, and in 0 of 7 without a delay.
- **Cause.** The server's state `left` raised the cluster version at the next tick, which closed its sessions before a peer had confirmed the departure.
- **Fix.** A drained server counts for 10 s more. It has no replica then.
- **Test.** `TestDrainOfTheLastOutdatedServerEndsAlthoughItsConfirmationIsLost`.
- **Limit.** The earlier release does not tell its peers that it has the confirmation. If it gets none in those 10 s, its drain still waits, and `remove-server` ends it.
