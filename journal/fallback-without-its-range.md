# Fallback groups without their range

## Problem

A pinned range is on one to three disks of one site, and in no backup. Yet it had the secret of the tickets, the index of the recordings, and the answers
about access and retention. Its loss cost speech (tools-8) and blocked other groups (tools-7). Now it decides only the floor. The options were compared by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who authenticates a ticket | Any server, by the granting server's signature and the CA | A secret shared with range 0: a cut or a backup can precede the exchange. No check: a handset could backdate a burst, or take another's token |
| Retention and access | The constant definition, after a read of range 0 | No read: a server that is cut off could miss a raise and delete early |
| Lookups | The index while it has a majority, and otherwise every server | Always every server: each lookup in a cut would wait for the other sites |
| The name of a replacement's group | The date of the revocation, which every server has in its list | A key in `server.yaml`: configuration management overwrites it, and members would have to gossip it. A new name for each empty disk: it renames more often than needed |
| A site's range without a majority | The voters' own groups | An automatic rebuild, which [gave two holders](fallback-groups.md). A wrong verdict here only moves handsets to another group |

## What failed

- The first design confirmed a server's identity just before it founded its group. A failure during a cut then left no fallback, because range 0 was out of reach. A voter now confirms at its start.
- One flag for that confirmation is not enough. A process that later learns of its own revocation would found its successor's group (`WITHOUT_CONFIRMED_NAME`).
- `LocateRange` returns the placement of a range without a descriptor. When the placement of a server's range stopped depending on one, every server founded a group.

## The other ways to two holders

These remain assumptions. An independent tester (a model) confirmed the first two arguments by reading. The third holds only without a marker
directory and without a handset that saw the last token: either could give a lower bound, and neither is used for one. A peer knows only the generations from before the cut.

| Case | Why |
|---|---|
| `recover` beside a partitioned majority | That majority cannot be told from a lost one, and the groups must keep their names |
| A disk from an overlay of one server starts beyond a partition | It cannot be told from that overlay's restart, in which it must serve |
| A sole voter restarts on an old or empty disk during a cut, and its wall clock has gone back | Nothing that it can read is later than its last token. With its present disk, or a peer, it continues above that token |
