# A rolling restart on limited links lost more frames than on 7d72c679

- **Found by** CI: `TestEveryServerKeepsItsLinkLimitDuringARollingRestart`, seeds 3 and 5.
- **Cause:** the scenario leaves links of 1,200 packets per second almost no room, and more control traffic came on top: faster registration refreshes and
  receipts that are acknowledged after the write. No single change explains the rise. Redirects, hints and acknowledgements left in rounds whose minimum sizes
  (640, 160 and 1,600 per second) ignored the link.
- **Fix:** on a link with a known limit, those rounds have no minimum size (`ComputeRoundSize`). Their total durations keep their bounds.
- **Test:** that test, unchanged.
- **Cost:** on such a link, the last hint can take 3 s, the last redirect 0.6 s and the last acknowledgement 0.5 s.
- **Open:** about 1 seed in 25 exceeds the test's 1% of lost frames, as on 7d72c679, so a change that reshuffles the simulator can fail one of its six. The mean is still higher.

| Build | Seeds | Mean lost frames, of about 93,600 | Seeds over 1% |
|---|---|---|---|
| 7d72c679 | 1-96 | 122 | 4 |
| Before the fix | 1-180 | 279 | 14 |
| After the fix | 1-180 | 169 | 7 |

The standard error of such a mean is roughly 30. Wrong guesses, as means on seeds 25-96, where the build before the fix has 256: receipts acknowledged at once 221,
a refresh of 15 s 197, paced acknowledgements alone 261, one train instead of six after a restart 254. Six of the new behaviors turned off together gave 124.
Turning detours off seemed to help on seeds 1-180 (206 to 117), but not on seeds 181-360 (161 to 163), and none starts in seeds 1-40.
