# A Mumble app that reconnected after a dead zone left its private call untold

- **Found by** an independent tester (a model), who read the fix of [tclients-4](bug-tclients-4-call-after-reconnection.md).
- **Cause.** The call timed out during the dead zone, and the gateway sent the move into the dead connection. It remembered the channel that it had sent, so the next login seemed to change nothing, and private speech went to the group.
- **Fix.** The account keeps the last channel that the client has acknowledged. A login is announced unless its channel equals both that and the last one sent.
- **Test.** `TestMoveThatNeverReachedTheClientLeavesItsChannelForTheNextSession`.
- **A second tester** found that the answer to a login can be lost too. It now counts as a move until it is acknowledged.
- **Wrong guess.** That the acknowledged channel suffices. A client can show a move and close before the gateway has read the acknowledgement.
