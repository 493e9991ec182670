# seeds-9: random scenarios that lost more audio than their faults allow (partly open)

The checker found these among the 20,000 seeds from 1,400,000 at commit `7cda3fd`. seeds-10 has [its own entry](bug-seeds-10-stored-revocations.md).
Each seed was traced with a scratch build that logs every message: those marked † at `7cda3fd`, the others at `115ba052`.
Each fix was then switched on shortly before the violation, so that the execution was the same until then. The tests are scripted, in `standby_activation_test.go`, and each fails at `115ba052`.

| Seed | Cause | Fix | Longest gap, before and after |
|---|---|---|---|
| 1414003† | The listener's outage covered the repetitions of a burst's start, and then it could not reach its primary. No standby told it of the burst. Small groups had the same fault, since hints ended after 0.9 s | Standbys and the talker's replica repeat their announcement every 500 ms until it is acknowledged | 5,640 and 190 ms |
| 1413000 | The primary reported a full link and crashed. The listener then sent its standbys rare probes, the one copy was lost, and the next followed 0.9 s later | After 500 ms of silence, a standby's answer to a probe activates it | 1,601 and 650 ms |
| 1400131 | In a ring of one site a listener had two parents, and both were paused | With fewer than three sites, it always has a third | 1,988 and 851 ms |
| 1406400† | Three refreshes within 135 ms counted as timeouts, so the listener left the only servers that delivered | At most one request per round trip counts | 1,080 and 277 ms |
| 1407883 | The request for a bridge was lost, and during a silence its repetition waited 700 ms | A request for more frames is repeated promptly, without counting | 1,053 and 719 ms |

- **Cost.** Two datagrams per second from each standby, or through each other replica, to a subscriber that has not acknowledged a burst. A third session per listener of a large group in rings of one or two sites.
- **Failed attempts.** Repeating the request for a bridge only once left 1407883 failing, which lost that repetition too. Activating a standby only if the primary was overtaken came too late: the probe precedes the reply.
  A reminder timer that ran in every burst made servers notice more of their own stalls, which moved talkers and failed `TestNackThatCrossesItsFramesGetsFewerCopies`; it now runs only while needed.
  Reminders and prompt repetitions on links that queue gave the LTE trace 223 violations, so such links get neither.

| Measurement | Before | After |
|---|---|---|
| 4,000 seeds from 1,500,000 ‡ | 1 fails (1502785) | 2 fail (1501084, 1502785) |
| `delay_spikes`, seeds 2 and 3 ‡ | No violation; 11 and 5 frames lost | No violation; 13 and 6 |
| `busy_stalls`, seeds 2 and 3 ‡ | No violation; 15.2% and 15.3% of bursts missed | No violation; 14.1% and 14.3% |
| An LTE trace (K78), seeds 2 to 7 | 196 violations of P3; 458,070 frames lost | 208; 463,425 |

‡ Measured before the exception for links that queue. Switching off any one fix changed a seed of the LTE trace by up to 6 violations, so the remaining difference has no identified cause.

## Open

- **1402611†.** A server with a backlog answered a handshake with a cookie, and the initiation with that cookie was lost. The dialer assumed that it was queued, and repeated it after 2 s.
  An earlier repetition would add a datagram to every handshake of a mass reconnection, so it was not tried. `TestLostInitiationAfterACookieDelaysAHandshakeByUnderOneSecond` is expected to fail.
- **1501084,** a gap of 449 ms. The listener's primary could not send to other servers, so it missed the return of a restarted replica and kept omitting it. The talker then used only that one.
  Taking the longer route from another parent would oscillate with the primary's. `TestListenerWhosePrimaryMissedARestartHearsTheRestartedReplica` is expected to fail.
