# K72: both parents of a listener fail together

Found by random simulations, and reproduced by an independent tester (a model): 1.8 s lost in a burst, and up to 10 s after a silence.

- **Cause.** The listener took the silence of both for a stall of its own link. Between bursts no other server could reach it.
- **Fix.** A delegated route has a standby in each of two other sites.
- **Failed attempt.** Sending NACKs to only one standby lost a frame in `TestHotGroupSurvivesLossOfEachSite`.
- **Test.** `TestAudioSurvivesTheFailureOfTwoFanoutServers`: 1.28 to 2.46 s are lost without the second standby.
- **Cost.** Three subscriptions instead of two per listener of a large group. Simultaneous failures of all three parents, in three sites, still have the old effect.
