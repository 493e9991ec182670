# core-20, core-24: a slow, flapping or freshly cut link between sites costs more than 1 s

Found by an independent tester (a model), area core.

- **Symptom.** With 400 ms more delay between two sites, listeners across the link lost audio in every burst. A cut in mid-burst cost 1.1 to 1.3 s on handset links of 110 ms.
- **Cause.** Another replica forwarded only while the talker's left four requests unanswered. That took four round trips, and one late reply ended it.
- **Fix.** If a burst stops and another replica answers a probe while the source does not, the source is bypassed at once, for 14 s. Each late reply prolongs that. A source that
  says that it is loaded is not bypassed, since a bridge would add to its load.
- **Tests.** `site_link_test.go`. The old code lost 1.06 to 1.42 s of a 6 s burst in nine of its cases.
- **Cost.** After such a silence the listeners get each batch twice for up to 14 s.
- **Results.** Both of the tester's scenarios pass, once each. With this change and those for audio-4, -6 and -9, `delay_spikes` and `busy_stalls` have no violation, and lose 7 and 1,330 frames (11 and 791 at `b8700b3`).
- **Later.** A flapping link cost 1.04 s in 1 of 40 seeds: a bridge that the replica's silence had caused ended with its first reply. That reply now
  starts the bypass, if another replica had clearly overtaken it; 0 of 40 seeds fail. Without that condition, stalls of the listener's own link raised its bytes per frame to 171.
