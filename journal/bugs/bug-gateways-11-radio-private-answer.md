# A radio's answer to a private call went to someone else

- **Found by** an independent tester (a model). After a replayed call it went to the group, and after a second caller (gateways-21) to the first or the group.
- **Cause.** The 10 s counted from suppressed live frames, and a second caller never took Talk.
- **Fix.** Each frame of a call that the output takes, live or replayed, claims Talk. A replay activates the call again.
- **Test.** `TestAnswerToAReplayedCallGoesToTheCaller`, `TestPressAnswersTheCallerThatWasHeardLast`.
- **Cost.** None.
