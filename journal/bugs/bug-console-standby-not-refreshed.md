# A console saw the alarm of a cut-off server up to 2.6 s late

- **Found by** a developer (a model), who ran the tests of failed links with other heartbeat intervals. It showed in 12 of 198 timings of the cut, at either interval.
- **Cause.** A console refreshed a standby subscription 4.5 s after the server's latest status. A cut-off server sends its changing sample of
  unreachable peers unasked, so the refresh never became due, and the server dropped the console after 15 s.
- **Fix.** The interval counts from the console's latest watch. None of the 198 timings then needed over 300 ms.
- **Test.** `TestConsoleKeepsWatchingAServerThatSendsUnsolicitedStatuses`.
