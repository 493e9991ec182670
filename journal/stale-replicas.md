# Replicas that are behind

## Problem

A replica counted as current from its first catch-up on. With a full disk, or cut off from its leader, it served a removed
member without end, and accepted a removed talker. Fan-out servers compared group versions across generations, so after a
forced recovery or a restore they discarded every verdict. Without a majority, memberships and the current burst must survive,
so a replica cannot simply stop when it hears no leader.

## Options

| Option | Result |
|---|---|
| A read lease on every replica | Idle ranges would need heartbeats, and listeners would be dropped whenever a majority is lost. Not built |
| Apply committed entries before the local write | Safe, but the Raft library does not offer it with asynchronous writes, and it does not help a partition |
| The group's version in every frame | Exact, but changes the frame format and the per-frame path. Not built |
| The version travels along the subscriptions that carry the frames | Chosen. The replica that accepts a burst has applied everything before its grant |

Three cases need more. A replica that knows of a committed entry and does not apply it is not current. A burst that began
before the removal is accepted for only 4 s after the last contact with a leader, which every lease renewal refreshes. A verdict
that is known to be outdated lasts 2.5 s.

A replica with a silent leader could still forward the backlog that a parent sends before its reply, so it waits for that reply.
Waiting whenever the leader is unknown would have delayed every failover.

Random seeds and a scripted heal then found three leaks of up to a second, each at the return of a server.

| Case | Fix |
|---|---|
| A partition heals, and frames arrive before the definition | A parent that was down for 2.5 s must report first, and the verdicts must follow |
| After a pause, leader messages from the socket count as fresh | Contact counts only after what it announced is applied, and not in the first 100 ms |
| A replica that can only receive learns late that it is behind, and so starts the 2.5 s late | It holds frames if its leader was silent before. A first fix, for parents that are down from the start, only changed the seed's timing |

One seed in 4,000 then leaked 0.2 s. A new replica without state had learned the version from the cut-off one, and reported it back, which
counted as a confirmation. A script showed the wider case: any server whose first verdict came from a cut-off replica forwarded the next
parent's backlog to a removed member, 31 datagrams through six servers. A definition is now provisional until two parents have reported it.

| Option | Result |
|---|---|
| Never report a version to the server that it came from | Covers only the first case. Not built |
| Hold all frames until no verdict is outdated, as after a partition | A group with constant joins may never reach that state. Not built |
| Void the provisional verdicts when a further parent has a newer version | Chosen. It delays only the handsets admitted before the second report |

Reports are ordered by generation and applied index, not by the group's version. That also orders "no such group", which a
replica that was cut off before the group's creation used to impose on a fan-out server.

# Two processes with one name

Two copies superseded each other's records four times per second, and each change of boot ID caused elections.

| Option | Result |
|---|---|
| At its start, a server dials the address in its stored table | Misses a copy with an empty directory, and an original that starts after its replacement |
| The process that is superseded twice exits | The newcomer wins, even with an empty disk, and a service manager makes the two alternate |
| Peers probe the known address before they accept another | Chosen. A move to a new address waits for one failure verdict; a restart in place does not |

For a reverted memory, a repeated datagram counter would be evidence that anyone on the path can forge by replaying. The echo of a
ping sequence is authenticated, and the process itself knows that it never sent it.
