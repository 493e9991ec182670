# Session 1: an incident's permissions are a function of inputs

## Still open

- A command and a change of the member's group are ordered by their versions, which are the ring times of their proposers. If the
  lapse is still in transit and the two are closer than the clocks' difference, they can count in the wrong order. A command always follows the lapses that the incident has applied.
- `incident add --handset`, a replacement and a correction of a restore set a member's permissions outright, and discard its inputs. It then keeps them, as before.
- A member that left under protocol version 3 has no inputs, so `member add` treats it like any other handset.
- `directoryservice/legacy_delivery_barrier.go`, `legacy_source_check.go`, `SourceView` and `SourceCheckError` serve only an overlay
  with a server of version 3. Delete them with that version. `needsLapses` and `applySourceChecks` stay for stored logs.

## The problem

`member add` decided between a restriction and an addition by comparing with the permissions that the incident had at that moment.
A change of the member's group reaches the incident through the handset's record, so the result depended on which arrived first.
A delivery barrier, and a read of every range when that timed out, closed most of the gap. With an outage, 23 of 2,744 sequences of
three commands still ended differently (fix-143), and a command could take 4.5 s and end unconfirmed.

## Options

| Option | Result |
|---|---|
| A named permission is only a cap | Commutes. `--max-priority 2` would silently do nothing for a member whose group gives 1. Not built |
| A named permission always applies | Commutes. A member that was once limited to priority 2 would keep that after its group is lowered to 1. Not built |
| Replay each member's commands when a late lapse arrives | Keeps every old rule, but needs a log per member. Not built |
| **Per permission, the later of the command and the group's change may raise it; a named value is always a cap** | Commutes, and keeps both of those behaviors |

Lapses write `granted`, its version per permission, and `left_version`. Commands write the restriction, its version per permission and
`is_named`. `computeMember` reads both. Inputs are created on first use from the selection and the restriction, so no command
converts an open incident, and a member that nobody has touched costs nothing.

The rules that changed: the permissions that a command does not name keep following the groups, where they used to freeze. A member that stays
only because of a raised permission, or because it was limited after it had left, follows its groups again once they change that.

## Numbers

| | Before | After |
|---|---|---|
| Sequences of three commands that an outage changes | 23 of 2,744 | 0 |
| Random sequences of ten commands that differ from a model, with or without an outage | Not run | 0 of 600 |
| `member add` while the member's group has no majority | Up to 4.5 s, unconfirmed | Confirmed within 1 s, without reading another range |

A trap: a record reports every assignment that exceeds its groups, and a raised member's always does. A lapse that changes no input
must therefore send no assignment, or the two ranges would exchange messages forever.
