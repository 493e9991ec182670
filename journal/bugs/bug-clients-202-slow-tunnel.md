# A tunnel never opened at a round trip of 1.4 s

- **Found by** an independent tester (a model). An alarm was never sent on a slow link that blocks UDP.
- **Cause.** Each attempt was closed after 5 s, but needs four or five round trips.
- **Fix.** An attempt has 30 s, and gets a competitor every 5 s, so a lost one costs no more than before.
- **Test.** `TestSlowTunnelIsNotAbandonedBeforeItConnects`.
- **Cost.** Two attempts can be open for one server.
