# clients-201: a SIP caller heard "not stored" after a move

- **Found by** an independent tester (a model).
- **Symptom.** The burst was stored.
- **Cause.** Its event went only to the calls in its group.
- **Fix.** It goes to all, and matches by group and token.
- **Tests.** `TestOutcomeOfABurstFollowsItsTalkerToAnotherGroup`.
- **Cost.** None.
