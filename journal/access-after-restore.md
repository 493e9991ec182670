# Access after a restore or a recovery

## Problem

A restore replaced range 0, every server adopted the list of the new generation, and revoked operators worked again. Restored
records also held codes that had been used since.

## What survives, and where

| Knowledge | Held by | Mechanism |
|---|---|---|
| Revocation list | Every server's copy | Entries merge by version. One that the list lacks is stored again |
| A record that is being overwritten | The range itself | The import keeps the later code, role, expiry and revocation, in the same log entry |
| A record that was lost | The list | The leader, and any command for that handset, applies the entry first |
| A first enrollment in a lost range | The audit archive | A code older than the range's generation is looked up before it is redeemed |

Merging the list alone is not enough: the next role change of a restored record publishes its old state under a new version,
and so undoes the revocation. The first version of the tests passed with either half of the third row disabled, since each
hid the other; `TestRecoveredRecordsRegainTheirRevocations` now needs both.

Rejected: putting every used code in the list, which is 400,000 entries on each server; and voiding all unused codes at a restore,
which wastes every printed card. Merging in the `restore` command would leave a gap between its read and its write.

A range that was ever restored cannot know which certificates it once approved. Every enrollment there revokes earlier
certificates, at the cost of one list entry each.

## A server that is behind

An isolated server accepted a revoked operator's request from its old list, and retried the write for 5 s. If the partition healed
meanwhile, a new operator existed. A write now first asks up to four ranges, range 0 among them, for the caller's entry, and takes the first
answer. Asking only range 0 would make every change depend on it. The cost is one quorum read per request.

## Removed members

A restore first undid them, since a removal cannot be told from the mistake that a restore is meant to undo. But the two errors differ:
a member too few is named and added again with one command, while a member too many listens unnoticed.

| Option | Verdict |
|---|---|
| Merge with the overwritten state, in the import's log entry | Covers only `--overwrite`; a lost range or a stale survivor has no such state |
| Put removals in the revocation list | Every server would hold every removal of every incident |
| **The commands compare each rebuilt group with the audit log and the handsets' tombstones** | Built. Covers all three cases, and changes no stored format |

The audit log alone fails when a group shares its three lost replicas with range 0; the tombstones alone expire after a day. Only
changes later than the group's version count, so a gap in the log cannot remove a member that was added again. `recover` compares twice,
because both sources may be in the ranges that it rebuilds; the second pass uses the version from before the first correction.

`restore` first corrected each range just after its import, relying on the delay before the first grant. Tried with real handsets, a
removed member heard 17 frames of a burst that was in progress, and a closed incident took the selection for 0.2 s. A handset's range
could also be imported after the correction had reached it. The snapshots are now corrected before the import.

A deleted standing group returns, and is named. Deleting it again would leave no way to undo the deletion, and a later recovery would
repeat it. An option to undo removals was dropped for the second reason.

## Expiry dates

Capping the certificate at the date needs no list entry, but an extension then needs a renewal, which an offline handset misses.
The date is in the revocation list instead, so extending and shortening both apply to the same certificate.
