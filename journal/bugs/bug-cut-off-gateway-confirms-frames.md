# A page on a slow link lost over 1 s when its gateway was cut off

- **Found by** an independent tester (a model), in Chromium with six servers.
- **Symptom.** At a round trip of 200 ms, with the cut just after a renewal, listeners lost 50 to 53 frames in 5 of 12 runs.
- **Cause.** A placed page's gateway is a replica, which acknowledges frames although it is cut off. The page took that as a confirmation, and moved only when a renewal was 1 s overdue.
  The simulator's page omitted its round trip from that wait, and had only a fast link.
- **Fix.** An `AckOfIsolatedReplica` confirms nothing to the page, which then copies its frames through the standby. The largest loss in six runs at 200 and 300 ms was 36 frames.
- **Test.** `TestPageOnASlowLinkLosesAtMostOneSecondWhenItsGatewayIsCutOff`: at most 45 frames, and 52 without the fix.
- **Cost.** While a group has only one live replica, its page talker sends each frame twice until the lease ends.
- **Later.** A replica stops confirming to a page after one unanswered poll instead of four. In the simulator the largest loss fell from 28 to 17 frames at a round trip of 70 ms, and from 45 to 29 at 220 ms.
- **Remains.** The batches that it confirms until then are lost, and the talker is not told.
