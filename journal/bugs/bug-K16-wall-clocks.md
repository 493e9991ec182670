# K16, K17, K18, K44: one server's wrong wall clock changed answers

- **Found by** the project's simulator and documents. A burst that was dated an hour off was not reported after a slow join, was refused to a member or given to
  a later device, and made `heard` false.
- **Cause.** Bursts, enrollments, reports and acknowledgements were dated by whichever server handled them, and compared.
- **Fix.** Pings carry both clocks. A server whose wall clock is over 1 s from the median of its own and its peers' uses that median for those dates.
  Samples last 10 minutes, so they also correct a server that is cut off.
- **Tests.** The first three of `wall_clock_test.go`.
- **Cost.** About 14 bytes per ping.
- **Still open.** With fewer than three servers, or if most clocks are wrong, nothing shows which is right. The seeds step most clocks; without the
  simulator's exception for such answers, 2 of 800 seeds had a false `offline`.

## A step of most clocks

- **Fix.** Each server keeps the last 16 periods between steps of that median, and computes a burst's age on its monotonic clock from the period that contains the date.
- **Test.** `TestSlowJoinReportsABurstWhileEveryServerClockIsWrong`, which was expected to fail.
- **Cost.** After a backward step a date is ambiguous. It counts as the later instant, so a slow join can report an earlier burst too.
- **Still open.** A restart loses the periods. `heard` and access compare two stored dates, for which every record would need its period.

## A restart after the step

- **Fix.** The index of recordings keeps the dates that precede each forward step (key `c`, which earlier releases ignore), and a later run corrects their ages.
- **Test.** `TestSlowJoinReportsABurstAfterWrongClocksAndALaterRestartOfEveryServer`.
- **Cost.** One commit per step.
- **No fix exists** if the clocks are corrected while the servers are down, as in the test that is expected to fail. Compare a burst just after the join, dated an hour early,
  with one an hour before the join, dated correctly and followed by an outage of an hour. The disks, the clocks after the start and the handset's request are the same, and only the first may be reported.
- **Not tried.** The same correction for `heard` and access. A date is ambiguous after a backward step, and there the later instant would give a device an earlier burst.
