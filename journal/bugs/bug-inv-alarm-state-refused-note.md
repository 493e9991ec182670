# A Go console's note was refused without an event

- **Found by** a review of the journal (a model). Another console had just added the 32nd.
- **Cause.** The server's refusal only removed the pending action.
- **Fix.** `EventAlarmActionRefused` reports each refused change.
- **Test.** `TestConsoleIsToldOfARefusedNote`.
- **Cost.** None.
