# gateways-17: a SIP call on hold was listening to broadcasts

- **Found by** an independent tester (a model).
- **Symptom.** So said its presence. By reading, a second broadcast did not win as an emergency (inv-missed-notice), and a call that joined a burst in progress was told that the floor was idle (clients-206).
- **Cause.** Only the call's own group was muted, and only its bursts were known.
- **Fix.** One function decides for each group whether it is joined and muted, and the account knows each group's burst. A console without queueing is denied after 1 s behind a silent holder.
- **Tests.** `TestCallOnHoldHearsNoBroadcastGroup`, `TestBroadcastMutesTheDialedGroupExceptItsEmergency`, `TestCallThatDialsABroadcastInProgressLearnsItsTalker`, `TestConsoleWithoutQueueingIsDeniedBehindASilentHolder`.
- **Cost.** None. A hold without frames is still announced as idle.
