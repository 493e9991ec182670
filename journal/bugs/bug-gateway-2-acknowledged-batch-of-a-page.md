# gateway-2: a replica's crash lost a batch that it had acknowledged to a page

**Found by** a developer (a model), in a trace of `pages.json`: at a crash, two bursts lost two or three frames for the listeners of the other sites.

**Cause.** A replica acknowledges a batch when it has queued its copies. A UDP talker therefore gives a substitute its last acknowledged batch too. A page's
frames change their path in two places, and neither did:

1. Its gateway is no replica, and passes the frames on. The page's handset sees one parent, and repeats only what is unacknowledged.
2. Its gateway is the replica, as [placement](../page-placement.md) makes usual, and its host goes silent. The page copied only unconfirmed frames to its standby.
   After a closed socket it already resent 300 ms.

**Fix.** Whoever changes the path sends the new one what the old one may not have forwarded. The gateway keeps a local talker's playable frames, and sends a replica
those that went only to others (`passEarlierFrames`). The page starts its copies at the previous confirmation (`press.ts`).

**Tests.** `TestCrashOfAReplicaLosesNoAcknowledgedBatchOfAPage` was the known issue's. `TestPlacedPageKeepsItsHoldWhenItsGatewayAndControllerFail` models the page's
rules: 8 of 30 silent crashes lost three frames before, and none of 30 after. `transmitter.test.ts` checks the page itself.

**Cost.** One more batch for the listeners each time a confirmation is overdue or the gateway adds a replica.

**Failed attempt.** Withholding the confirmations of a replica that reaches no other did not shorten the loss when the gateway is cut off (2 to 36 frames in 30 seeds, against 2 to 37).
The polls notice that no sooner than the page's missing renewal does.
