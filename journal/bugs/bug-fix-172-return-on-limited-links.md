# fix-172: the return of a restarted server overloads busy limited links

- **Found by** an independent tester (a model), in the media path, with the script of fix-131. At 2,500 packets/s, 3 of 4 runs had gaps of up to 296 ms,
  0.7 to 2.6 s after the new process started. At 1,500, one of ten simulated rolling restarts had gaps of 4 s, two ended calls and four unanswered presses.
- **Causes,** traced in that simulation. Two servers had no limit, admitted every burst, and left no idle time in which a train could measure it again.

  | Cause | Fix |
  |---|---|
  | The restarted server had forgotten its limit. Its listeners returned before the three trains that establish one | It stores the limit in the file `link_limit`, and starts with it. Trains can refute it after 5 s, and it expires after 30 s without one |
  | Another server timed a train with the restarted one. That session had begun behind a queue, so its least round trip was 86 ms too long, and the train seemed to refute the limit | A server with a limit times no train with a peer that is warming up |

- **Result.** 30 simulated rolling restarts at 1,200 packets/s lost 136,442 frames before, 5,773 with the first fix, and 899 with both. At 1,500 and 2,000, none of 80 has a violation; one had before.
- **Tests.** `TestEveryServerKeepsItsLinkLimitDuringARollingRestart` fails without either fix. `TestRestartOnAFasterLinkEndsTheStoredLimit`.
  A real server on a shaped loopback stored 1,383 packets/s, and reported the same capacity 1 s after its restart.
- **Cost.** A server that returns on a faster link keeps the old limit for at least 5 s.
- **Not verified.** The tester's script was not kept, so its gaps of 296 ms may have another cause. At 1,200 packets/s, 6 of the 30 runs still have a violation, with gaps of up to 570 ms.
  Of three that were examined, two start at a stop ([fix-131](bug-fix-131-restart-on-limited-links.md)) and one at the start of a later burst. The test of fix-131 passed at 2,000 after the change, and now uses 1,200.
