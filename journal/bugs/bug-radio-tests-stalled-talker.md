# The radio's tests failed after a stall of their own talker

- **Found by** CI: two tests did not see every frame played live, at the same moment, and the radio had missed no burst. A third lacked voiced frames in a replay under load.
- **Cause.** A mistake of the tests. After a stall their talker sent the overdue frames at once, and ignored `ErrFrameRateTooHigh`. A longer stall also lets frames expire.
  With five pauses of 450 ms of the test's process, 5 of 6 runs failed in these ways.
- **Change.** The talker sends a refused frame again. A sentence whose outcome is `frames_lost` is repeated only after measured stalls of 100 ms, as in Mumble's tests,
  and one must still play whole. With the same pauses 6 of 6 passed.
- **Limit.** A stall of only the radio or a server is not measured, and still fails the test.
