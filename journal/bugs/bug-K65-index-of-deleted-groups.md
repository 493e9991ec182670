# K65: servers keep memory for each group name that was ever used (open)

- **Found by** the project's own documents.
- **Cause.** The location index and each store's list of published intervals only grow.
- **Failed attempt.** A new command removed a group's entry an hour after its deletion. The expected-to-fail test then passed. But the stores still counted their
  intervals as published: 10 minutes after a burst under the reused name, the index had no entry for it. A lookup would miss every store that is no replica.
- **Not built.** Each store could withdraw its own interval once it has no record of the group. The index relies on commands that may be repeated and reordered,
  so a delayed withdrawal could hide a later burst, and it would need versions. An error there denies stored bursts, whereas the leak is about 1 kB per name.
- **Test.** `TestDeletedGroupLeavesTheLocationIndexAfterItsRetention` is expected to fail.

## Session 4

Two further designs were examined in the code, and neither was built.

| Design | Obstacle |
|---|---|
| A withdrawal that names the interval's last token, so that a delayed one cannot remove a later interval | Joins and receipts have no token, and publish the same interval each time. A delayed withdrawal would hide them from `heard` |
| Expire names like private calls, and start new floors above the highest dropped token plus the intervals' reserve | Every store would publish a reused name's bursts again, but not its joins. Idle groups without a floor would see their token jump, which listeners take for missed bursts |

Either needs a new log command. Removing only the index entry would leave the floor's token, so memory would still grow with each name.
