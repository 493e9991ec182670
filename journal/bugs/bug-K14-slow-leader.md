# K14, K77, core-11: a slow server kept, or kept regaining, its leadership

K14 and K77 are from the project's own runs. An independent tester (a model) found the constant delay and core-11, in the core.

- **Symptom.** `no_quorum` with a live majority while the leader's link was slow or lossy. With an fsync of 600 ms on all replicas, the leadership moved with every write.
- **Cause.** Only a server that was down or stalled at that instant lost its rank, and it regained the leadership 2 s later.
- **Fix.** A server that finds all its peers in other sites slow says so in its pings, and ranks last for 15 s. A peer is slow at a round trip of 200 ms,
  or if 3 of its last 8 answers took that long or needed a second ping. Only a peer that has a fast peer of its own counts, and none while either is near its capacity.
  A server that has failed twice within 15 s gets no leadership for 15 s, unless the leader cannot keep it.
- **Tests:** `TestSlowLinkOfOneServerCausesNoRefusal`, `TestEquallySlowDisksKeepTheLeader`.
- **Still open.** On a link that only loses 40%, presses get `no_quorum` until its server has noticed: 0 to 10 of 800 in each of 8 runs. The 24 runs with delay or jitter had none. Seeds 51093708 and 77007290
  of `f440436` are this case; both refusals come within 2.4 s of a `degrade` of the leader. `TestPressesAreAcceptedInTheFirstSecondsOfALossyLeader` is expected to fail.

| Attempt | `no_quorum` |
|---|---|
| Only the rule for repeated failures | 14 to 56 of 1,200 presses with 300 ms of delay or with jitter |
| Also the smoothed round trip | None in the tests at first. Another execution had 76: with 40% loss the estimate needed 27 s to rise |
| Also the time to an answer | Up to 52 of 720: probes 40 ms apart hide the loss, and a late echo of an earlier ping counted as a fast answer |
| Counting every slow peer | Few, but saturation or queues on all links moved 3 to 9 leaderships, because the servers notice them at different times |
| More heartbeats on a suspect link | None, but more false failure verdicts raised the traffic during queues from 1.97 to 2.04 times. The verdict waits 2 s instead |

- **Rejected.** Keeping a disk marked as stalled until a fast write: equally slow disks would leave no candidate, and all would fail after the hold-down.
  A leader that hands over whenever its followers are far: with three slow links the leadership would circle. A period of 30 s failed `TestRandomFaults`, which allows 20 s to converge.
- **Cost.** One optional field. The preferred server leads up to 15 s later after repeated failures.

## A late grant did not count as an acknowledgement

Another execution of `TestSlowLinkOfOneServerCausesNoRefusal` had one `no_quorum` 0.2 s after the controller's answer had arrived. A grant with less than 1.5 s of its lease starts no hold,
and the press still counted as unanswered. It now counts as queued at position 1 until the next grant. `TestPressWhoseFirstGrantIsLateIsNotRefused` shows it.

## A slow server that noticed it after 16 s

- **Found by** `TestSlowLinkOfOneServerCausesNoRefusal/constant_delay`, after an unrelated change had moved an event by 1 µs. The slow server won an election, and a press got `no_quorum`.
- **Cause.** A server blames its own link only while each peer has a fast peer. One slow answer among eight denied that, and the healthy peers recorded one now and then at a round trip of 30 ms.
- **Fix.** A fast link may have one such answer.
- **Result.** With seeds 1 to 23, the latest detection fell from 15.6 s to 6.4 s, and no press was refused.
