# An open alarm kept an outdated location

- **Found by** an independent tester (a model). A fix within 5 s of the previous one was dropped, and so was every fix after the clock had stepped back.
- **Cause.** The rate limit discarded instead of delaying, and both it and the merge used the wall clock.
- **Fix.** A monotonic timer delays the update. A location that follows one from the future is dated 1 ms after it.
- **Test.** `TestOpenAlarmGetsTheLatestLocation`.
- **Cost.** After such a step, the location's time stays ahead.
