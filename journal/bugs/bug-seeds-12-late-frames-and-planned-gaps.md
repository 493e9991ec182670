# seeds-12: late frames and planned gaps in random scenarios (partly open)

The checker found these seeds at `4fcb03f7`. Each was traced with a scratch build that logs every message and every session's clock estimate.

| Seed | Violation | Cause | State |
|---|---|---|---|
| 1622801 | A frame at 417 ms | The listener's link had heavy jitter. Its first handshake with a server took 164 ms, against 0.2 ms to others, and frames arrived before any clock record. `EstimateClockBias` takes samples that vary little for distance, and a single sample does not vary | Fixed: at most 368 ms |
| 1605354 | A frame at 432 ms | The same, with 184 ms. After the fix, the first records of its changed execution are about as slow (175 to 214 ms), so the bias is 26 ms. That is [handshake-1](bug-handshake-1-late-frames.md) | Open: 420 ms |
| 1607791 | A frame at 410 ms | Heavy jitter and a wrong wall clock. The frame's estimated age was 436 ms, including a bias of 98 ms. `ageLimiter` removes an assumed bias if the burst's fastest batch needs that, and this burst had three frames, all delayed. That is the conflict of [audio-2](bug-audio-2-slower-link.md) | Open |
| 1620869 | A gap of 266 ms | A drain moved the talker to a replica that the listener could not reach. The listener probed its parents after 250 ms of silence, and had a bridge 106 ms later. That resembles K75, but on a fast link | Open |
| 1502785 | A gap of 740 ms (460 ms at an earlier commit) | Three servers reached only the draining one. Two received the talker's frames, and the two listeners got none until frame 107. Why the servers forwarded none was not traced | Open |

- **No regression was found.** The suspect was `8458a016`, since 20,000 earlier seeds had no late frame. The three late frames come from clock estimation, which that commit does not change.
  With its reminders, hints, activation of standbys and prompt repetitions switched off 1.1 to 2.3 s before the violation, 1605354, 1607791, 1620869 and 1502785 fail alike.
  Switched off earlier, all five seeds can pass, but then their random jitter and losses differ too. Whether that commit makes such handshakes more frequent was not measured.
- **Fix.** Until the first echo of a clock record, a handset attributes the excess of a session's round trip over its least one to the downlink. As for other biases, the first 100 ms are exempt.
- **Cost.** On a link that has just become slower, frames count as older until the first echo, which usually precedes them.
  With seed 2, `delay_spikes`, `busy_stalls` and an LTE trace have the same violations (0, 0 and 32), lost frames and frame delays before and after.
- **Tests.** `TestReceiveBiasCoversADelayedHandshakeResponseBeforeTheFirstClockRecord` had a bias of 0 for an error of 90 ms before.
  `TestRandomScenariosHaveNoLateFrameOrPlannedGap` is expected to fail with the four open seeds.
- **Not tried.** Any fix of the open seeds. The entries of handshake-1 and audio-2 tell why a larger bias silences slow links.

## Session 4

The late frames are [handshake-1](bug-handshake-1-late-frames.md), and seeds-12 now names the planned gaps. `TestRestartWhileListenersCannotReachAReplicaKeepsThePlannedGap` is expected to fail: on links
of 90 ms, 19 of 60 seeds have a gap above 200 ms. On links of up to 30 ms, the scripted restarts stayed below that, and no scripted drain or addition exceeded it on any link. The gap of 740 ms was not reproduced.
