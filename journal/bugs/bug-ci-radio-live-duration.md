# A radio test measured the duration of live speech

- **Found by** CI on a loaded machine: `TestPipeScansReplaysAndEndsWithItsInput` counted 147 of 162 voiced frames.
- **Cause:** the test was wrong. The replay was whole, the log had no `burst_missed`, and the live part had gaps followed by shortened syllables.
  After a stall the radio removes pitch periods to catch up, so the same frames take less time. A scripted stall of 15 frames gives 66 of 78.
- **Fix:** this test and `TestFollowsItsProfileAndHearsABroadcast` require `heard` to say that every frame was played live, and a quarter of the duration, which compression cannot undercut.
  The replay is counted alone, with the former tolerance.
- **Test:** `TestLiveSpeechIsShortenedOnlyByTheDelayOfAStall` applies the former limit to the live path without real time.
