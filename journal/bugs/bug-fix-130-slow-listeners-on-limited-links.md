# fix-130: listeners lose audio while the servers' links are busy (partly open)

Found by an independent tester (a model), in the media path: up to 600 ms of a burst at 2,500 packets/s and 120 ms each way, without a fault.

| Cause | Fix |
|---|---|
| The estimate of a link's limit started at 2,133 packets/s, and trains only raised it. At 1,000, the first train overflowed the queue, so no limit was found | It starts at 533. Traffic does not raise a limit below 2,000, where no sample counts as congested |
| A limit above one stream per session was ignored, although a handover doubles the streams. One simulated restart at 4,000 had gaps of 900 ms | Limits count up to two streams per session |
| **Open.** Bursts that start together overbook a link, and a server below a load of 0.4 takes any burst. The queue and the coalescing of batches then use the time that a slow listener needs | None |

The lower start made 40 ms of jitter look like a limit of about 1,700. Such a limit now needs six prompt echoes before each further train.

| Packets/s | Frames lost per real run: `f440436` | Before | After |
|---|---|---|---|
| 1,000 | 92% | 91% | 39%, 40% |
| 2,500 | | 1.6% | 0.35%; in another run, 3 bursts lost up to 920 ms |

| Failed attempt at the open cause | Frames lost at 2,500 |
|---|---|
| A group with a slow member costs 1.7 times as much, as measured | 0.47% |
| Also no coalescing unless the slowest listener has time | 1.2%, since it sends more packets |
| Also load reports from idle servers, and no second starting burst beyond the capacity | 2.2% |
| Only the slow listeners' batches are not coalesced | 0.20% and 1.0%, although the simulator lost a tenth of the frames that it did without |

- **Tests.** `busy_limited_link_test.go`. `TestBurstThatNearlyFillsALinkLosesNoAudio` is expected to fail.
- **Cost.** One more train after a start. Servers test their links from 51 sessions instead of 107, and refuse more presses on slow ones.
- **Also changed.** The new timing gave one `no_quorum` in seed 1 of `TestServerFailureDuringASurgeOnLimitedLinksBreaksNoPromise`. Toward a full link, a press now skips parents that
  others have overtaken. Such refusals remain in 1 of 54 seeds, against 2 of 54 without that, and 1 of 27 before.
