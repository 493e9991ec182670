# A SIP or MCPTT caller got the floor of another group before the tone of its move

- **Found by** an independent tester (a model) of the clients, on real processes.
- **Cause.** The tone was an ordinary notice, which waits for another talker, and no press waited for it.
- **Fix.** The tone precedes the other notices and waits for no talker. Only an emergency presses before its end. A voice key already ignores its input during a tone.
- **Cost.** Such a grant is up to 0.9 s later, and the tone replaces as much of a burst in the new group.
- **Test.** `TestOnlyAnEmergencyPressesBeforeTheEndOfAMovesTone`.
