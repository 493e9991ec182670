# fix-203, fix-205: a member that was added or removed during a burst did not report what it played

- **Found by** an independent tester (a model) of the fixes, with real processes.
- **Symptom.** Added members that left or lost coverage had played 147 and 158 of 400 frames, and `heard` said `not_member` with 0. A removed member had played 101 of 200 and stayed `unknown` with 0.
- **Cause.** The servers list such a burst to neither. The handset then reported only if it had the last batch, and a refusal ended the range with its count.
- **Fix.** `reportUnlisted` sends the exact count once a refresh shows the end of the hold, or the longest possible hold has passed. Without refreshes it first sends a lower bound, and keeps the range,
  so a return within the burst adds to the count. Servers drop a lower bound that an exact count reaches.
- **Tests.** The first four in `partial_report_test.go` failed before. The tester's scripts pass.
- **Rejected.** An exact count at the leave or removal: it is wrong if the handset returns within the burst.
- **Cost.** Up to two reports for such a burst. A removed member repeats its query with backoff for over an hour.
- **Open (fix-203).** Until the exact count, the outcome is `unknown` with the lower bound. A prompt answer needs servers that name the end of a hold to a handset that may not list it.
  `TestMemberThatIsRemovedDuringABurstHasADefiniteOutcome` is expected to fail. A page's gateway sends no lower bounds, and is unchanged.
