# K65: servers keep memory for each group name that was ever used (open)

- **Found by** the project's own documents.
- **Cause.** The location index and each store's list of published intervals only grow.
- **Failed attempt.** A new command removed a group's entry an hour after its deletion. The expected-to-fail test then passed. But the stores still counted their
  intervals as published: 10 minutes after a burst under the reused name, the index had no entry for it. A lookup would miss every store that is no replica.
- **Not built.** Each store could withdraw its own interval once it has no record of the group. The index relies on commands that may be repeated and reordered,
  so a delayed withdrawal could hide a later burst, and it would need versions. An error there denies stored bursts, whereas the leak is about 1 kB per name.
- **Test.** `TestDeletedGroupLeavesTheLocationIndexAfterItsRetention` is expected to fail.
