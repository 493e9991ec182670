# seeds-7: random scenarios that exceeded a limit

Found by the simulator. Each seed was traced at the commit where it fails, with a scratch build that logs every message: those marked † at `d48c825`, the others at `37183fc`.
The tests are scripted scenarios, and each fails at `d48c825`. **Partly open.**

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 1111354, an alarm after 1.15 s | The console's only server lost six updates in a row, and its retransmissions had backed off | A console's feed has no backoff for 1 s | `TestConsoleWithOneServerSeesAnAlarmInTimeAfterARunOfLosses` |
| 1127453, `overloaded` 7 s after a fault | Jitter under load looked like a full link, and that limit held for 30 s | If the link had delay or loss even at low rates, the limit ends 2 s after they do | `TestLimitOfAFaultyLinkEndsWithTheFault` |
| 1100284, 1108504, 1130277, 1135944, frames after 401 to 427 ms | Frames overtook a handshake's confirmation. The server dated their clock records at the confirmation, so they seemed younger by half their wait | [seeds-8](bug-seeds-8-early-datagrams.md) | `TestFramesThatWaitedForALostConfirmationDoNotPlayLate` |
| 1120354, `no_quorum` | Only one site had active servers, so the group had one fan-out server. That was cut off, and the handset repeated its Subscribe only after 2 s, as it does for a full link | A single site provides two fan-out servers | `TestLargeGroupKeepsAStandbyWhenOnlyOneSiteHasActiveServers` |
| 1100144†, 1.14 s lost | After its outage, a listener kept the slow retries of a silent link toward its failed primary | Any parent's reply ends that postponement | `TestListenerThatReturnsDuringABurstLeavesAFailedPrimaryPromptly` |
| 1124888, 1202987†, 1213598†, 1285 with `--stub-cryptography` (K75) | A listener was cut from the talker's replica, and got every batch by NACK from one that bridged for another listener. No silence made it probe until that bridge ended | 500 ms of nothing but repairs cause a probe | `TestListenerThatReceivesOnlyRepairsRequestsItsOwnBridge` |
| 1101558 (K75) | The talker used three replicas, which hid a cut, and then kept only the unreachable one | A replica that stops delivering causes a probe | `TestCutThatASecondTalkPathHidesCausesNoLaterGap` |
| None (K75) | A restart moved the talker to an unreachable replica | The removal of a delivering replica causes a probe, and one overtaken request a bridge | `TestRestartThatMovesTheTalkerToAnUnreachableReplicaCausesNoLongGap` |
| None (K75) | The hint of a burst's start came after 250 ms | 150 ms, unless the server is busy or its link is limited | `TestBurstThatStartsAtAnUnreachableReplicaLosesNoFrame` |
| 1000500490† | With a round trip above 150 ms, the repeated notice of a new route superseded the talker's Subscribe, so it ignored the reply and stayed at a stopping replica | A superseded reply can remove a replica | `TestTalkerOnASlowLinkLeavesAStoppingReplicaInTime` |
| 1000500277†, 1000500415† (media-1) | Relayed frames expired on links that had become slower, and expired batches did not count against the relay | Two reject it. A child whose acknowledgement is overdue gets 500 ms of direct delivery | `TestBurstJustAfterThePathOfARelayBecameTooSlowLosesNoFrame` |
| None (media-1); a wrong guess for 1000500799 that proved real | The talker's newest sample came from a session that began on the slower link, so it asked for a short frame lifetime | That sample is compared with every session | `TestFramesOutliveASessionThatBeganAfterTheLinkBecameSlower` |

The four seeds with late frames pass at `37183fc` if the fix is switched on less than 0.5 s before the violation, and 1127453 passes there with only its own fix.
The other causes rest on the traces and the tests. Of the 1,200 seeds from 1000500000, four failed at `d48c825`, and two with these fixes.

- **Cost.** Up to 7 instead of 4 transmissions to a silent console in the first second. One probe per listener when a talker leaves a replica. One more round of hints. Direct delivery to a relay's child after a lost acknowledgement.
- **Failed attempts.** Counting only losses as a fault left 1127453 failing, whose link had jitter. With six expired batches per rejection, the direct delivery ended first: 728 frames were lost instead of 372.
  When servers too probed a replica that had stopped delivering, `TestHotGroupSurvivesLossOfEachSite` lost one frame with 1 of 12 seeds. That was not traced; only handsets probe.

| Workload, seeds 2 and 3 | Before | After |
|---|---|---|
| `delay_spikes` | No violation; 6 and 3 frames lost | No violation; 11 and 5 |
| `busy_stalls` | No violation; 18.4% and 15.6% of bursts missed | No violation; 18.3% and 13.5% |
| An LTE trace | 28 and 44 violations of P3; 11.9% and 10.7% missed | 29 and 44; 11.8% and 10.6% |

## Open

- **Seed 1214514†.** While a restarted server waits for its listeners, one sample with 2% loss makes it report a full link. Its listeners then request no repair during a silence,
  and one lost 11 relayed batches in a row. During a mass reconnection, that loss is the only evidence of a link that is full.
  One attempt failed: it required a known limit or 10% loss. With 3% loss, 2 of 6 seeds still reported a full link instead of 5, and four restarts of all servers on limited links had 299 violations instead of 205.
  `TestLightLossAfterARestartDoesNotCountAsAFullLink` is expected to fail.
- **1000500799†** is [media-1](bug-media-1-slower-links.md)'s request that was queued before its link became slower. **1000500982,** with these fixes, is its lost batch 2.6 s after
  such a change. `TestLostBatchJustAfterALinkBecameSlowerCostsNoFrame` is expected to fail.
- **K75 on slow links.** Noticing the cut and requesting the bridge take two round trips: with links of 100 ms the gap is 288 ms, and was 1,065 ms. `TestMoveToAnUnreachableReplicaCausesNoLongGapOnSlowLinks` is expected to fail.
  Bridging before the probe would double every listener's stream in each restart.
