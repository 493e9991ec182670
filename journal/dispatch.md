# Reaching a crew

Session 2.

## Still open

- A SIP caller follows no profile and hears no broadcast: each call is bound to one group.
- A page that is removed from its home group and added again returns to it, even if its user had chosen another group.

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
