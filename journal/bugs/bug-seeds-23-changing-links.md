# Two seeds with changing links exceed a limit of audio loss

- **Found by** 3,000 seeds from 1,012,000,000 at c66177a7, of which three failed. As many failed at 4748f21e.
- **Symptom.** 1012000075: a gap of 224 ms during a restart, with one frame lost. 1012002049: a delay step cost a listener 1.04 s. After later changes of timing, 1012001536 and 1012001554 have gaps of 217 and 237 ms instead.
- **Cause.** Not traced. The third seed, 1012000990, is handshake-2.
- **Test.** `TestRandomScenariosWithRareCausesPass`, expected to fail. Its earlier seeds 1012001301 (repair-1) and 1012001380 (handshake-2) now pass,
  because other timing selects other events. Neither cause was removed, and both keep a test.

## Session 5

Seeds 1012001536 and 1012001554 passed after the session's changes, which may only have changed their timing. They were not traced.
