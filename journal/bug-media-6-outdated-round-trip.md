# media-6: a server ignores NACKs after a link has become faster

- **Found by** the simulator, in [seed 1000400542](bug-F9-audio-seeds.md).
- **Cause.** By the round trip of the listener's latest Subscribe, its NACKs seemed to have crossed their frame.
- **Fix.** Each NACK lowers that round trip to the session's present one.
- **Test.** `TestLostFrameOnALinkThatBecameFasterIsRepairedPromptly`.
- **Cost.** A server answers more NACKs after a stall that coincided with a Subscribe.
