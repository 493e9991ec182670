# K120: browser tests lose audio on a busy host (open)

- **Found in** runs of `failover.test.ts` and `recordings.test.ts` under CPU load.
- **Symptom:** up to 3 s of silence against a limit of 1 s; "played 73 of 175 frames live". In each failure that was traced, the loss began
  in the burst's first 0.5 s, before any fault.
- **Cause:** the first 2 s of a page's first burst cost the test 1.05 cores instead of 0.65, much of it in the renderer's worker threads, probably for compilation.
  With five busy loops on two cores, the talker's main thread then stalls for up to 1.1 s, and its frames expire. The page says so and stores them.

  | Attempt | Frames that did not arrive, of about 180, in each run |
  |---|---|
  | None | 59, 120, 136, 107, 65, 156 |
  | Wait 5 s after the sign-in | 71, 0, 11 |
  | The page encodes 100 frames when it loads | 19, 58, 5 |
  | Chromium may not raise its threads' priorities, as it does as root | 0, 0, 0, 41, 21, 0 |
  | An earlier burst | 0, 0, 0, 0, 0, 1 |

- **Tried and reverted:** five tests measured the second burst. Two copies at once on two cores then passed 6 of 6 failover cases instead of 3 of 6,
  but that is an easier workload, which hides the bug.
- **Test:** `known_issues.test.ts` imposes the measured stall, and is expected to fail. Tests that need a whole first burst can still fail under such load.
