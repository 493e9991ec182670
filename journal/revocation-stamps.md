# Revocations: a stamp on every datagram between servers

This completes [removal-stamps.md](removal-stamps.md), and replaces the 2 s suspension of handsets after a restart.

Problem: a server that was cut off during a revocation got frames again before it got the list. With a client that keeps refreshing its
subscription, each of five isolated servers delivered 1 to 10 frames more than 5 s after the revocation. Five paused servers delivered none
in that scenario. The checker excused every revocation while any server was cut off.

| Option | Verdict |
|---|---|
| A lease on the list, renewed by any peer | The servers of an isolated site renew each other's, so it still leaks when the site returns |
| A lease from range 0 | All calls would depend on one range's majority |
| A revocation as a removal in each of the handset's groups | Needs every such group's majority, and the handset's copy of its memberships lags |
| The list's revision in the batch stamp | Misses a replica that accepts the talker itself, and recordings |
| The sender withholds messages until the peer confirms the list | Adds a round trip to every new session, such as those of an incident's fan-out |
| The revision in every datagram; an older receiver drops the messages and asks for the list | Chosen; the only one built |

The stamp is a Lamport clock: a server raises its own to any that it accepts, so a server that has just caught up passes the requirement on at
once. A revision enters it after 500 ms, by when connected servers have the list. It costs 18 bytes per datagram between servers, and nothing
toward handsets. Dropping keeps the server in the state "cut off", for which the other invariants already hold; the forwarder is unchanged.

What no design can give: if a partition leaves range 0's majority on one side and a group's majority on the other, that group continues
without knowing of the revocation. Three sites with one replica each cannot be split that way by isolating a site.
