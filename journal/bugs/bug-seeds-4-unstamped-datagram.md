# seeds-4: a revoked handset got a grant in a datagram without a stamp

- **Found by** the simulator: `removed_talker` with seed 1102505 at `37183fc`, 3.4 s after a confirmed revocation.
- **Cause.** A server that could not send had missed the revocation. When it reconnected, the grant arrived in the first datagram of the new session. The acceptor began
  that datagram before it had recorded that the peer is a server, so it had no [stamp](../revocation-stamps.md). The leader had granted the floor to the queued request
  although it knew of the revocation, which also blocked the group for a lease.
- **The same mistake elsewhere.** `RaiseStamp` left coalesced datagrams open, so later messages travelled under the earlier stamp.
- **Fix.** The peer is recorded first, and `RaiseStamp` ends every open datagram to a server. The leader ends a revoked handset's request when its turn comes.
- **Tests,** which failed before: `TestFirstDatagramOfAnAcceptedSessionHasTheStamp`, `TestCoalescedDatagramTakesNoMessageOfALaterStamp`, `TestQueuedRequestOfARevokedHandsetGetsNoGrant`.
- **Cost.** 18 bytes per accepted session.
