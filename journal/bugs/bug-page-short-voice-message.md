# A page dropped a voice message of under 0.2 s without a notice

- **Found by** an independent tester (a model).
- **Cause.** The minimum length, which is meant for a tap, applied to every end of a message, and said nothing.
- **Fix.** It applies only at the user's release, with the tone of a refusal and a text. A message that an emergency, a fault or an unload ends is kept from its first frame.
- **Rejected.** Sending every tap: taps that probe for coverage would use up the 32 messages that can wait.
- **Tests.** "a message that is too short is announced" and "a short message that an emergency ends is kept" in `voice_messages.test.ts`.
