# gateway-3: packet loss alone gave pages gaps above 200 ms

- **Found by** the project's benchmark.
- **Symptom.** At 1% loss, rare gaps of 200 to 280 ms. At 2% and a round trip of 110 ms, 20 to 50 per run of `pages_lossy.json`, and 2 to 4% of the pairs missed.
- **Causes and fixes.** Repairs came too late or were too short, and the jitter buffer did not divide a gap with lost frames. [page-repair.md](../page-repair.md) has each, with its cost.
- **Tests.** `TestPacketLossAloneCausesNoLongGapAndFewMisses` replaces the known issue's test. Also `mixer.test.ts` ("six frames from frame ... on expire"), `TestLongLinkDelayCountsOnlyIfTheWallClocksConfirmIt`,
  `TestGatewayAwaitsMissingFramesWhileTheyCanReachItsListeners` and `TestGatewayThatJoinsAsAPagesSecondOmitsNoPlayableFrame`.
- **Remains.** Runs of losses have no upper bound. On the slower link the model still has about one such gap in 50,000 bursts.
