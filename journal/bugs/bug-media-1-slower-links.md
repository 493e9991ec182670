# media-1: bursts lose frames after links become much slower

Found by the random scenarios of the kind `delay_step`. Of its 800 seeds from 1,000,300,000, 16 failed before and 7 with these fixes. **Partly open.**

A session's least round trip is the width of its clock bounds. They stay valid when the link becomes slower, so it stayed too short for minutes.

| Seeds | Trace | Fix | Test in `slower_link_test.go`, and its loss before |
|---|---|---|---|
| 1000302034, 1000302331 | The talker asked for the frame lifetime of the old round trip. After a restart, the new sessions shortened it by 230 ms, and frames expired at an age of 250 ms | The lifetime follows the newest sample if that is 80 ms above the least one | `TestFramesOutliveAHandshakeOnALinkThatBecameSlower`, 12 frames |
| 1000302160 | Batches of four frames and no redundant copy, although no NACK could be in time | The paths follow a round trip that has been slower for 8 s, is steady, and is at most 260 ms | `TestLostBatchOnALinkThatBecameSlowerCostsNoFrame`, 80 ms |
| 1000300711, 1000301071 | A relay had become too slow, and only the primary's refresh probed it | A slow reply of any parent probes it. That takes 4 s instead of 12 s; these two seeds are earlier still | `TestRefreshOfAnyParentRevealsARelayWhosePathBecameTooSlow`, 80 ms |

- **Failed attempt.** Following two equal samples at once left only 4 failing seeds. But queues at busy servers then counted as distance, and multiplied the traffic by 2.3.
- **Full links.** `TestFullLinksRecoverDuringASurge` failed with 1 of 8 seeds before these fixes, and with 2 after. With no longer lifetime while a server's link is full, none of the 8 fails. That may be chance.
- **Cost.** After one slow sample, the next hold waits up to 185 ms longer. On `lte_trace`, release to grant rose by under 2 ms at p50, and by 41 and 0 ms at p99 (two seeds).
- **Still open,** each with a test that is expected to fail: a burst in the first seconds after the change, and a request that was queued before it
  (1000301137, 1000301218), since the log has its lifetime.
  The first no longer concerns relays: [seeds-7](bug-seeds-7-traced-random-seeds.md).

## Session 2

- **Fixed: a burst that starts after the change.** The server takes the newest round trip when a listener acknowledges a burst, and uses it only to decide on redundant copies for that burst.
  It ignores it while it is busy or the listener's link queues, which avoids the failed attempt above. `TestLostBatchJustAfterALinkBecameSlowerCostsNoFrame` is an ordinary test now.
- **Still open:** a request that was queued before the change, and a change in the middle of a burst, which has no test.

## Session 3

**Fixed: a request that was queued before the change.** Its polls carry the current lifetime. If the head's is longer than the log's, the controller commits `OPERATION_EXTEND_FRAME_LIFETIME`
before the grant. The command never changes a grantee, so every replica times a hold with the lifetime of its grant. The test lost 278 frames before, and none now.

**Still open:** a change in the middle of a burst.

## Session 4

`TestLostBatchAfterTheLinksBecameSlowerWithinTheBurstCostsNoFrame` is the expected failure of what stays open. It loses one batch. Without a loss, a step to 80, 100 or 120 ms cost no frame in four seeds each.

## Session 5

**Failed attempt.** The server took the newest round trip at each NACK too, and the test still lost its batch. In its trace the listener's link counts as mostly late, and the talker's
batches as delayed. Each rules out redundant copies, because two seconds of a slower link look like a queue. Not built: a steadily delayed batch repeats its predecessor. That would pass
the test, whose talker is slower too, but not help where only the listener's link changes.
