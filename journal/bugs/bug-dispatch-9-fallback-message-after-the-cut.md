# dispatch-9: a voice message for the fallback group reached nobody after the cut

- **Found by** an independent tester (a model).
- **Symptom.** It was stored, and no listener got a notice.
- **Cause.** Listeners leave the group 10 s after the cut, and the message kept that group.
- **Fix.** The message names the group that the fallback replaced. While it has no ticket, it goes there unless that fallback is active. Those members are a part of the audience that its user was shown.
- **Tests.** `TestFallbackMessageThatIsSentAfterTheCutReachesTheOwnGroupInOrder`, `TestFallbackMessageThatIsSentDuringTheCutStaysInTheFallbackGroup`.
- **Limit.** The message of a handset without a talk group stays in the fallback group.
