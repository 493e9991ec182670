# Telling handsets about groups and incidents

## Problem

A group is stored in the range of its ID, but a handset must learn of an incident whose name it
does not know. The members of one incident are spread over every range, and there are no
transactions across ranges.

## Options

| Option | Cost | Verdict |
|---|---|---|
| The handset's server queries every range | Up to 4,096 reads per handset and refresh | Not built |
| Broadcast each incident's members to all servers | 329 kB per server for 20,000 members, and again after each restart; does not list standing groups | Not built |
| The API server writes the group, then each handset record | A crash in between leaves members that are never told, and nothing notices | Not built |
| The group's log entry also fills a replicated outbox, which its leader delivers | One entry per destination range, off the path of the join | Chosen |

The group alone decides who may join and talk, so a late copy delays a notification and never
grants access. Copies carry the source range's version and removals leave tombstones, so delivery
may repeat and reorder. Versions are at least the wall clock in microseconds, so they still rise
after one range is restored from a backup.

## Cost of the log entry

Applying the entry runs on the event loop that forwards frames, on all three replicas at once.
`go test ./internal/directory -bench ApplyIncident -cpu 2`, on a shared AMD EPYC:

| Outbox | 2,000 members | 20,000 members |
|---|---|---|
| A map of Protocol Buffers messages per destination, in which a newer entry replaces an older; audit names sorted (one run) | 4.7 ms | 48.5 ms, 128,000 allocations |
| Slices whose entries share one assignment; the first 20 audit names (three runs) | 1.8 to 2.0 ms | 18.3 to 18.8 ms, 47,000 allocations |

The two changes were measured together. Replacement in the map had bounded the outbox by the number
of memberships; the slices have an explicit limit instead.

## Registrar failure

A handset registers with any replica of its record, so an election moves nothing. In simulation
(9 servers, 30 handsets, 30 ms links with 1% loss, 4 seeds) all handsets have an incident 160 ms
after it commits, or 1.9 s in the worst seed. With a server failing at that moment:

| Fault | Refresh every 15 s only | With the registrar monitor |
|---|---|---|
| Stalled disk | Not within 25 s | 1.8 s |
| Isolated from the servers | 11 to 18 s | 1.6 to 1.7 s |
| Killed; handsets listen to a group | Not measured | 4.1 to 7.9 s |
| Killed; handsets have no other session | 14 to 21 s | 8 to 22 s |

The first row was a bug: a stalled replica is alive and in contact with a majority, so it kept
confirming registrations while applying nothing. Now a registrar that cannot apply changes
redirects its handsets, and any server that sees a peer fail tells the handsets that may be registered there.

Registering with two replicas would remove the remaining delay, at the price of another session
and refresh for every idle handset. Broadcasting each failure to all servers would add handshakes
just when audio fails over. Neither was built.
