# With one link down, connected crews got no incident

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Their only reachable registrar did not reach the leader, and sent them to servers that they could not reach.
- **Fix.** [Detours](../detours.md). A redirected handset keeps asking its former registrar, which keeps it until it deregisters.
- **Test.** `TestPartialReachSeedsPass`.
