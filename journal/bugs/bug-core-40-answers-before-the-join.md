# core-40: a server with an empty disk answered as if it were the whole overlay

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Until it had joined, it denied stored bursts, and returned empty lists of recordings, alarms and audit entries as complete.
- **Cause.** Its membership table had only itself, so it was every range's only voter, and no server was silent.
- **Fix.** Until `Overlay.KnowsRing`, no set of servers is a majority, and every query of recordings has an unknown silent store.
- **Test.** `TestWipedServerThatHasNotJoinedDeniesNothing`, which failed before.
- **Cost.** None once the server has joined.
