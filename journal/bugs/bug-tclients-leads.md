# Three leads about where speech goes

**Found by** an independent tester (a model) of the clients.

- **Mumble speech that started just before a move went to the new channel** (4 of 96 tries). The dating's tolerance of 100 ms outranked the proof that the first packet had not acknowledged the move. That proof now comes first, and private speech stays in its call until the end of the tone. Tests: `TestHeldSpeechNeverGetsAChannelThatTheClientDidNotShow`, `TestPrivateSpeechStaysInItsCallUntilTheEndOfTheTone`.
- **Speech left in a fallback group returned to the selected group,** even from an emergency's or an order's (from the code). Pages, the radio and Mumble now ask the state machine. Tests: membership.test.ts, `TestFallbackSpeechReturnsToTheGroupOfAnEmergency`.
- **A Mumble talker whose incident closed was told that a dispatcher had revoked the floor.** The controller gives one reason for both, so the text now names both.
