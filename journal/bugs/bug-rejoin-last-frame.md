# A rejoining listener played the last frame of a burst, and got no event

- **Found by** an independent tester (a model) of the clients, five times in random joins and leaves.
- **Cause.** The first refresh named the burst as ended, and its playable end followed. Only a first join opened a range for such a burst.
- **Fix.** A rejoin does too, for a token after the leave.
- **Test.** `TestLastFrameOfABurstThatEndedBeforeARejoinIsCounted`.
- **Further lead.** In the same runs, a listener once played nothing and got no event 3.2 s after its join. See [the causes found](bug-dead-zone-hides-incomplete-burst.md).
