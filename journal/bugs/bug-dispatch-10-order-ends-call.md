# An order sent the rest of a private call to a group

- **Found by** an independent tester (a model). Talk left the call, or the emergency group, at the first frame of an order in a scanned group. By reading, a Mumble transmission could follow it (design-6).
- **Cause.** The wait for a read-back cleared the call.
- **Fix.** One state machine ranks them, and moves nothing during a transmission; see [talk-group](../talk-group.md).
- **Test.** `TestOrderWaitsForTheEndOfAPrivateCall`, `TestOrderDoesNotMoveTalk`, `TestRandomSequencesMatchTheModel`.
- **Cost.** An incident moves Talk out of an emergency only after the acknowledgement.
