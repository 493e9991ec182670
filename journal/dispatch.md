# Reaching a crew

Session 2.

## Still open

- [Private calls](private-calls.md) and [voice messages](voice-messages.md) have their own lists. The last section is the first design of the latter.
- A SIP caller follows no home or scan group and cannot answer an order. An MCPTT console gets no Floor Taken for a broadcast that it has not dialed.
  Of two broadcasts at once a call hears the first, even if the second is an emergency.
- A member that neither selects nor scans a group gets no notice of its orders. The talker sees it as missing.
- An order in a group whose recording is off has no receipts, because reports take the group's retention.
- An order's status reads no joins, so a silent member is "no report", not "offline". `heard` has the reason after 15 s.
- `heard` can lack receipts that are no answers for up to about 2 s after a range regains its majority, until their stores have entered the index. Only answers wait for that.
- An answer on a replica is confirmed at once. If the range then moves and loses its majority before that store has published itself, a status can lack the answer. No seed has shown it.
- The status is polled. A console does so every 2 s for each notice until it is removed. `BurstNotice` could push it.
- The read-back is the handset's own statement. No server checks that the named burst is that handset's.
- Emulated pages report orders, but give and acknowledge none. The simulator and the generator have no scan, so there a broadcast
  group is a large standing group with preferred admission, whose setting must reach every member. Only `BenchmarkAllCallOrder`,
  `TestRandomProfilesAndChoicesKeepTheAssignment` and the browser tests cover scan.
- `roster import` through a server of dcdc0b6 refuses a profile only as `unknown field "profile"`.

## Problem

A model tried the product as a utility's radio lead. A new handset selected its alphabetically first group, crews that had
selected their own group missed the district's all-call, and nobody could decide what a crew hears.

## Profiles and broadcast groups

| Option | Verdict |
|---|---|
| Flags on each membership, in the group's record | Rejected without building: "one home group" and the scan order would span ranges, and a change of the home group would be two commands |
| **A profile in the handset's record** | One command, and the registrar already pushes that record |
| The broadcast setting in `SubscribeReply` | Rejected without building: a handset must know it before it subscribes |
| **The setting in each assignment** | The outbox and the rollback repair carry it. A change costs one assignment per member |
| The page applies the profile | Rejected without building: the rule would exist twice |
| **`Selection.Assigned`** | The page already stores the selection, and passes it between gateways. Its protocol did not change, and an offline page knows its emergency group |

`Selection.followProfile` is the only rule that moves a selection, and `scanner.rankGroup` the only one that decides what is heard.
The page adds only which group to choose when it has none (`listCandidates`).

A selection stores the assignment that it has followed. A home group is therefore selected once per change, through reloads and
failovers, without a version. A Go program that builds a new `Selection` has no `Assigned`, which would look like a change, so it
inherits the present one. A gateway must not do that: a roster adds a handset to its groups one by one, the page picks the first,
and its message crosses the profile that has the home group.

A profile is replaced whole. Optional fields would need the stored profile to check "a lock needs a home group", in the log's apply.

## Orders

| Question | Choice | Rejected without building |
|---|---|---|
| How a listener knows an order | The last bit of `BatchFlags`, which the replica sets from the grant, like the priority | A fourth priority: handsets of dcdc0b6 test for 3 as the emergency, and stored queues compare the numbers |
| How a press asks for one | `FloorRequest.requests_order`, which the controller copies to the entry | A field of `FloorEntry`: a controller of dcdc0b6 copies unknown fields to the log, and replicas would then define the burst differently |
| Receipts | The existing ones, in a second lane: sent at once, flushed every 100 ms, committed without waiting | A count at the fan-out servers: it would be a second truth beside `heard`, and would not survive a crash |
| Answers | A receipt type, so the handset's saved receipts, the two copies and the export apply | A log command: 2,000 entries per order |
| An incident before the read-back | The incident is selected as usual, and `GetTalkGroup` overrides it | Deferring the selection: several incidents, a changed home group and the user's own choice each needed a rule, and an order in a scanned group had none |

An ordinary receipt takes up to 2 s at the handset, 20 s until the next refresh, and 3 s at the server. Each of the three waits alone
exceeds the target, so none was measured by itself. An order's are 0.7 s, 0 and 0.1 s.

| Release to the correct totals | Runs |
|---|---|
| 7 Go handsets | 756, 740 and 832 ms |
| 2,000 Go handsets | 1,126, 1,159 and 1,109 ms. In the second, 135 lost a frame, and the status said 1,865 |
| A console and a page in Chromium | 958 to 1,129 ms in five orders |

A changed home group was on a page's screen 478 to 528 ms after the start of the CLI. All of this ran on three cores at a load average of 45 to 65.

One simulation of `storm_dispatch.json` (seed 7301, `--parallel-sites --stub-cryptography`), which is `storm_small` with 5% orders and a broadcast group of 2,000, missed 1 of
104,116 pairs without a violation. Of 19,819 listeners that heard one of its 234 orders, the talker knew 18,005 after 2 s and 19,818 after 5 s.
The 2 s figure is not split by group size or by fault, so it does not show that small groups always meet it. Its users ask once, 1.7 s after the release.

With real servers of dcdc0b6 and a rolling upgrade, both settings were refused and an order went out as ordinary speech until the last server was upgraded.
Afterwards the handsets of dcdc0b6 heard an order and were counted.

### What failed

- **An acknowledgement was confirmed with one copy.** Receipts are acknowledged once any store has them. Random seed 81 isolated that store,
  and the new rule `lost_acknowledgement` found it. An answer now waits for both copies.
- That rule then failed in 3 of 400 seeds, all of which erase two servers at once, which P7 does not cover. It now exempts an order before such a fault.
- "Played all that reached the servers" is `live` in `heard`. For an order whose end is not uploaded yet, that would be a false "heard by 7 of 7", so the status
  requires the burst's end. This came from writing the checker's rule, not from a failure.
- The first benchmark ran 2,000 handsets on one `client.Loop`. That loop was saturated, and no press was granted. Ten loops work.
- `listGroups` first dropped empty names to skip an absent home group, and so accepted an empty name in the scan list.

## Session 3

On 32 idle cores, all 2,000 handsets of `BenchmarkAllCallOrder` played the order whole in three runs, and the totals took 1,072, 1,095 and 1,073 ms.
The code was not changed for it, so the 1,865 above probably came from the busy machine.

A SIP account joins its broadcast groups while it has a call. Every call hears a broadcast, because each may be a separate radio channel,
unless one has dialed that group, which spares a console the copies. The handset's scan cannot choose, because all calls share one handset,
so each bridge ranks its frames: its group's emergency, a broadcast, and then its group.

### Confirmed answers that a status lacked

Seeds 9404414, 9502967 and 9504969 (the last at ba99770e) failed with `lost_acknowledgement`, for one reason. The range had no majority, so both copies of an answer went to servers
that are no replicas, and those could not publish themselves in the index. Within 110 ms of the majority's return, a query got the current index from all replicas,
asked neither store, and was not partial. The answer was not lost, but the status was wrong. No store was silent, so 7b0c07ec did not cover it.

| Option | Verdict |
|---|---|
| Ask every server for a status | Rejected without building: statuses are polled, and any silent server would make them partial |
| Treat the index as rebuilding for some time after an election | Rejected without building: a store can be cut off for longer than any such time |
| **Confirm an answer only if one of its stores is a replica or is in the index** (`RunIfIndexed`) | The handset repeats it until then. It costs nothing while a replica takes a copy, and otherwise three calls per batch and group |

Seed 9409959 (`late_alarm`, 1.2 s) was traced in session 4. The uplink of a console that had just connected lost a run of six datagrams, and then two more. Four of them were
`AlarmWatch` messages, which the backoff spread over 1.2 s. The first five are now 200 ms apart (`TestNewConsoleIsCurrentWithinOneSecondDespiteFourLostWatches`).

With the fix, 929 of 930 seeds from 9,800,000 pass. Seed 9800775 also fails without it, and was not traced: `heard` says `offline` for a handset that played 45 frames.

## Design: voice messages

A recording's key is its group and token, and missed bursts are found as gaps in tokens. A message without a token would need a second index, listing and catch-up.

1. **Give it a token late, without the floor.** A new floor command reserves the next token while the floor is idle, defines a burst with `is_message` and the capture time, and
   returns its ticket. No lease starts, and forwarders refuse live frames of that token. The existing upload, `BurstNotice`, missed bursts, receipts and export then apply.
   The token must not supersede the previous holder's last frames, so it waits like a grant. This departs from "takes no floor token"; compare it with a separate token space.
2. **Once.** The request has a random message ID, which the handset stores with the audio. `FloorState.outcomes` is too short for a repetition after hours, so keep each talker's latest
   message sequence and token in the group's floor, and send one message at a time. That also gives the order.
3. **Capture.** `BurstStore` in Go and on the page already keeps speech by token; key a message by its ID until it has one. `floorproxy` already buffers until a grant.
4. **Time.** Send an age, as answers do. After a restart it rests on the handset's wall clock, so label it as the handset's.
5. **Admission.** Refuse it below `ClassOrdinary`, unless it is an emergency's. Check the permission to talk at the upload, not at the capture.
