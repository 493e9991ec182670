# fix-172: the return of a restarted server causes gaps on busy limited links (open)

- **Found by** an independent tester (a model), in the media path, with the script of fix-131. At 2,500 packets/s, 3 of 4 runs had gaps of up to 296 ms,
  0.7 to 2.6 s after the new process started. The fix of fix-131 covers only the stop.
- **Cause.** Not traced. Probably the handshakes and subscriptions at the returned server fill links that admitted calls already use.
- **Simulation.** Rolling restarts with 3 s of downtime, ten seeds per limit:

  | Packets/s | Seeds with a planned gap above 200 ms | Longest gap |
  |---|---|---|
  | 2,500 | 0 | 142 ms |
  | 2,000 | 1 | 398 ms; the gaps start at a stop, so fix-131 remains at this limit |
  | 1,500 | 1 | 4 s; the gaps start about 4 s after a return. The checker also reports two ended calls and four unanswered presses |

  The return of one server that had stopped between calls added no such gap in 30 runs. The simulated and the real gaps may have different causes.
- **Fix.** None was tried, for lack of time.
- **Tests.** `TestReturnOfARestartedServerOnBusyLimitedLinksCausesNoLongGap` and `TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap` are expected to fail. Each depends on one seed.
