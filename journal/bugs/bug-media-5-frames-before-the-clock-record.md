# media-5: frames play late if a talker's uplink becomes slow during a handshake

- **Found by** the simulator, in [seed 315527](bug-F9-audio-seeds.md).
- **Cause.** The talker corrects the age of its frames for the difference between its clock bounds and the server's. It learns that difference from
  the server's first clock record, and nobody corrected the frames before it.
- **Fix.** The end that knows applies the correction. Until a handset has echoed a clock record, the server counts the session's whole round trip as the
  uplink's delay, which is an upper bound. Like the other corrections, it is at most the round trip's excess over 100 ms. This also covers handsets of `f440436`.
- **Test.** `TestUplinkThatBecomesSlowDuringAHandshakePlaysNoLateFrame`, up to 464 ms before.
- **Cost.** The frames of a session's first round trip count as older by up to half a round trip.
- **Failed attempt.** Without that limit, `TestRestartOfHomeServersKeepsBurst` had a gap of 60.4 ms, against its 60 ms.
- **Rejected, not built.** Withholding frames until the first record, which costs a whole round trip in each failover.
