# After a reconnection or restart, the rest of a private call went to the whole group

- **Found by** an independent tester (a model) of the clients, on real processes, for Mumble, and as a lead from the code for the radio.
- **Cause.** The talk group lived only as long as the session, and a login announced nothing.
- **Fix.** Both save the talk group, and `Handset.ResumeTalk` continues a call for up to 2 minutes after the end of the session or process. A Mumble login announces any other channel than the previous one, and refuses a transmission that starts within its first second.
- **Tests.** `TestPrivateCallOutlastsItsSession`, `TestPrivateCallOutlastsARestart`, `TestLoginAnnouncesAnotherChannelThanThatOfThePreviousSession`, and a reconnection in Mumble's random test.
- **Limit.** Another gateway does not know the previous channel.
