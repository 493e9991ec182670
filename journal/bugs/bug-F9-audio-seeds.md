# F9, media-1 and seeds-1: audio gaps in simulations

Found by random simulations (K70, K73 to K75). [seeds-7](bug-seeds-7-traced-random-seeds.md) has the later fixes of K75. The seeds below 1,000,000,000 were traced at f440436, with a scratch build that logs each
Subscribe, reply, batch and NACK. The others are of the `delay_step` kind, traced just before this fix. The tests are in
`listener_recovery_test.go`, `slower_link_test.go` and `silent_hold_test.go` of `internal/testing/scenario`.

| Seeds | Trace | Fix | Scenario before the fix |
|---|---|---|---|
| 77013466 | The group was deleted, and none of the three refusals arrived. The handset stayed "joined" while the servers had dropped it, until each parent's refresh up to 12 s later | A call refreshes when its group leaves the profile | A whole burst of 6 s lost |
| 51088277 (K73) | A press probed the parents 60 ms before the cut, so the silence was probed 1 s later | A probe from before a silence does not delay that silence's probe | 1.1 s lost |
| seeds-1, silent hold | The same, after a late last batch. With a pause of 370 ms, the failure follows the pause's own probe, and only pauses of 385 ms were announced to standbys | Also announce pauses from 170 ms | 62 frames lost; with 300 ms, now 0 of 100 seeds fail |
| 52012419, 77010508 | On a link without delay, the old primary had retired and the new one sent nothing. Other parents than the source were asked only near the deadline, 270 ms after the playout had run dry | The first NACK leaves at most 130 ms after a frame is overdue, unless the server is loaded | A gap of 283 ms |
| 52011058 | The last batch was missing 3 s after a pause of the listener. The first NACK left 340 ms after the previous batch, as it does at a lowered intensity | The same | A gap of 257 ms |
| 1000000237 | The talker's other replicas counted as degraded, so it sent only to the stopping one, which the listeners had left | A parent outside the route is partial | 29 frames lost |
| 1000000363, 1000000318 | A restarted replica ranked first. The one that had the listeners counted as a substitute, for which the repair budget was empty: on a link that became slower, no answer seems timely | The budget does not apply to the first complete path | 6 frames lost |
| None; found while scripting the previous row | With that empty budget, a talker whose replica failed sent nothing to another, so nothing showed the failure | It probes its parents once frames expire | Up to 2 s lost |
| 1000000339, 1000000345 | A listener attached to a relay by a round trip of 23 ms to its server, which had become 200 ms | The new session to the relay bounds that round trip from below | 240 ms lost |
| 1000000186, 1000000429 | An attached relay's path had become slower, and its frames arrived after 410 to 440 ms | Two slow answers to the probes of a refresh reject the relay | 40 ms lost |
| 52001484 | The listener's primary and standby lost power together (K72) | Earlier: a third parent, and `TestAudioSurvivesTheFailureOfTwoFanoutServers` | At f440436, 1.28 to 6 s lost |
| 52010117 | The primary rolled back and forgot its sessions while the standby was isolated, so no parent reached the listener until its refresh | Earlier: the third parent | At f440436, 6 s lost |
| 52000831, 77009549, 77011384, 77018916, 41000352 (K75) | A `cut_access` is in force, and the frames start to come from a server that the listener cannot reach. It needs 250 ms of silence and a probe to notice. 41000352 was matched by its faults and gap only | **Open**, as K75: within P3's 1 s, but above 200 ms during a planned change | A gap of 513 ms |
| 51062761 (K74) | Passes at f440436, so it could not be traced. Its description fits 52011058 | | |

**Open, as [media-1](bug-media-1-slower-links.md).** After a link becomes slower, its round trip is underestimated for seconds. A burst before the next refresh still uses a
relay that is too slow. Seed 1000000462 loses 12 frames in single batches, with 100 ms links at both ends and 0.5% loss; that the old round trip
withholds the redundant copies is a guess.

**Results.** Of the 600 seeds from 1,000,000,000, seven failed before and one fails now. The frames excused by failures fell from 6,239 to 2,719.

| Workload | Before | After |
|---|---|---|
| `delay_spikes` | No violation, 2 frames lost | No violation, 3 frames lost |
| `busy_stalls`, seeds 2 to 9 | No violation; a mean of 20.2% of bursts missed | No violation; 20.5%: more in six seeds, fewer in one |
| An LTE trace, seeds 2 and 3 | 22 and 52 violations of P3; 12.0% and 10.8% missed | 25 and 52; 12.0% and 10.9% |

**Cost.** On fast links, a silence of the talker causes its NACKs earlier. A pause of 170 to 385 ms within a burst now costs a batch per standby and an acknowledgement per listener.

**Wrong guess.** Refreshing every parent after one refusal gained nothing: the refused parents count as silent, and the resulting bridge refreshes the other.

## Seeds of ebc35d6 and c52a027

Traced with a scratch build that logs each message on arrival. Only 700645 and 1000400542 still fail after c52a027.

| Seeds | Trace | State | Scenario |
|---|---|---|---|
| 323244 | The listener's new session had an uncertainty of 542 ms and no bias, so frames seemed 80 ms younger than from its other parents | Passes with [K90's partial fix](bug-K90-estimated-capture-time.md) alone | `TestJoinDuringABurstOnASlowDownlinkPlaysNoLateFrame` |
| 323319 | The same at the talker, after a handshake on a degraded link | The same | None for this direction |
| 315527 | The talker sent on a new session before any message of the replica. It added 133 ms to the ages by its own clock bounds, but the replica's uncertainty was 171 ms | Fixed as [media-5](bug-media-5-frames-before-the-clock-record.md) | `TestUplinkThatBecomesSlowDuringAHandshakePlaysNoLateFrame`: up to 464 ms |
| 700645, 313055 | A burst started while `cut_access` separated the listener from a server: the talker's replica in 700645. Another parent sent only the first frames, and the rest came about 300 ms later, by NACK. In 313055 the first NACKs got no answer, presumably by loss | **Open**, K75 | `TestBurstThatStartsAtAnUnreachableReplicaLosesNoFrame`: 4 frames lost |
| 323034 | The listener was cut from the talker's replica, and got every batch by NACK from another server, so no silence made it probe. That server then unsubscribed from the replica | **Open**, K75 | K75's tests have the cut, but not the repairs that hide it |
| 1000400542 | The server kept the round trip of the latest Subscribe, 201 ms, while the session's least was 6 ms. It took three NACKs for ones that had crossed their frame, and ignored them | Fixed as [media-6](bug-media-6-outdated-round-trip.md) | `TestLostFrameOnALinkThatBecameFasterIsRepairedPromptly`: about 170 ms, against the seed's 207 ms |
| 1000301866 | Passes at both commits, with and without `--stub-cryptography`, so it could not be traced | | |

**Attempt for media-6.** `child.roundTrip = min(child.roundTrip, path.GetRoundTrip(session))` in `handleNack` makes the seed pass, and cuts the scripted gap to at most 76 ms.
The scenario, budget and forwarder tests pass with it. Of 1,000 seeds each from 700,000 and 1,000,400,000, two fail: 700645, and 1000400539, which passes without it. There, the server
lacked the last frame of a talker whose link had become slower 1.8 s earlier, which fits media-1 and not this change. It was not applied at first, because `delay_spikes`,
`busy_stalls` and the LTE trace were not compared, and it answers more NACKs after a stall.

## Session 2: K75 on slow links

A listener whose round trip exceeds 100 ms now asks every remaining replica for all frames as soon as a route loses the burst's source, instead of probing first. That doubles its stream for about
a second, so it does not do so toward a loaded server. `TestMoveToAnUnreachableReplicaCausesNoLongGapOnSlowLinks` is an ordinary test now. On a slow link and loaded servers together, the gap remains.
