# K97: after its registrar's crash, a handset learned of an incident up to 25 s late

- **Found by** the project's own [measurements](../incident-delivery.md).
- **Causes:** a handset without a group has no other session, so only its refresh noticed the crash. In a large ring, the other servers of a
  listener have no link to its registrar, and did not notice it either.
- **Fix:** a handset that uses no other server refreshes every 4 s instead of 15 s. A server that sees a peer fail tells its gossip
  neighbors, which pass that on, so every server warns its handsets. This needs no new session, for which a broadcast had been rejected.
- **Measured** in simulation: 5.6 to 7.0 s without a group, in four seeds that all exceeded 10 s before; 5.5 s instead of 13.8 s on 60 servers.
- **Tests:** `TestHandsetWithoutGroupsLearnsOfAnIncidentAfterItsRegistrarCrashes` and
  `TestListenerInALargeRingLearnsOfAnIncidentAfterItsRegistrarCrashes` failed on the old code.
- **Cost:** almost four times the registration traffic of a handset without a group; a message to each gossip neighbor per failure; protocol version 3.
- **Not measured:** the loss of a whole site, after which the warnings are paced.

A redirect can name the crashed registrar again. Trying it once more took over 10 s in 7 of 40 seeds of
`TestHandsetWithoutGroupsLearnsOfAnIncidentAfterItsRegistrarCrashes`, so a handset now tries that server last.
