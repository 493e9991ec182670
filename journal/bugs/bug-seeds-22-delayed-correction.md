# seeds-22: a listener that joined during several planned changes missed the start of a burst

- **Found by** a random scenario (seed 12039370 at 7d72c679): 15 frames lost.
- **Cause.** A draining entry server redirected the listener to the two replicas that it knew. Their replies, 0.15 s later, named the fan-out servers, and the listener ignored them for a second:
  the interval that keeps two servers from moving it back and forth began with every change of the route, even the first. The talker used neither replica. [The first trace](../release-audit.md) wrongly suspected a lost reply.
- **Fix.** That interval begins only when a parent has replaced a route with one of the same version, so the first correction is immediate. Replicas that a postponed route adds are subscribed to at once.
- **Tests.** `TestFirstCorrectionOfARouteIsImmediateAndTheSecondWaits` and `TestReturnedReplicaIsAddedWhileAReassignmentWaits`. The seed passes at 7d72c679 with the interval disabled from the second of that join, and fails without that.
- **Failed attempts.** Five scripted searches with 2,850 seeds found no failure, since none had a redirect in a large group. Tracing the original seed at the original commit took two minutes.
