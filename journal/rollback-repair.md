# Who repairs a range after a restore or a recovery

## Problem

The command line repeated lost removals and copied missing memberships. An interrupted command, or the HTTP API alone, did neither (K33).
The copying covered only absent memberships, so wrong permissions and surplus memberships stayed (operator-23, operator-27), and it wrote
into ranges that awaited their restore (operator-20, operator-21).

| Option | Verdict |
|---|---|
| Do not copy into an empty range | Fixes only the two regressions |
| Correct in the HTTP handler | Built for imports. A recovery's sources may be in ranges that are recovered later, and the handler's server can fail |
| Compare each member's start with its latest removal, without stored state | A gap in the audit log would bring back a restriction that had been lifted |
| Refuse a rolled-back range's groups until the repair ends | One lost range would silence every recovered one |
| **The range stores that it needs a repair, and its leader retries** | Built |

## Rules that it needed

- A group's range decides at the time of the log entry what it sends, so an outdated comparison is harmless.
- A tombstone of the repair is no removal. Otherwise the recovery of an empty range would make its restore remove every member.
- A group that awaits its own repair is not asked to send, since that would overwrite the tombstones which it needs.
- Incidents still count the groups of a range that restarted empty, and the tags of its records.
- A correction has the base revision from before the audit log was read, so it cannot undo a later `member add`.
- The repair ends when no mismatch appears in two passes in a row. Waiting for none at all might never end under constant changes.

`recover` still corrects standing groups itself, from an audit log that it read beforehand: with a long log, that is earlier than the leader.
