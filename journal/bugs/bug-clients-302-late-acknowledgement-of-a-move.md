# clients-302: Mumble speech went to the previous channel after an outage of the uplink

- **Found by** an independent tester (a model). The app showed its new home group, and all its speech went to the old one.
- **Cause.** The arrival of a move's acknowledgement was taken for the time at which the app got the move.
- **Fix.** That time lies between the move and its acknowledgement. Delayed speech from that interval is refused with a text, unless its first packet precedes the acknowledgement.
- **Test.** `TestHeldSpeechNeverGetsAChannelThatTheClientDidNotShow`, which now delays moves and acknowledgements.
- **Cost.** The same refusal follows a dead zone of both directions if the gateway's retransmission comes first, because the two cannot be told apart.
- **Failed attempt.** A missing acknowledgement alone first chose the earlier channel. On a busy host it can lag behind an app that talks at once, so the 100 ms of tolerance stay.
