# What a store knows about lost copies (open)

An independent tester (a model) of the stores' fixes found both on real processes. `known_issue_lost_copies_test.go` has their tests. No fix has been tried.

| | Symptom | Cause | Possible fix |
|---|---|---|---|
| fix-71 | While a partner is down, a store that lost its copies denies them, and exports omit them without an error. It needs a second restart, a drain, or a loss of only the audio files; the test has the last | `catchUp.wasEmpty` and `lacksCopyFrom` are only in memory, and a drain ignores them | Store the awaited peers, add the partners of discarded records, and give a server that leaves with any a `LossNumber` |
| fix-72 | While one store does not open, the removal of a dead server makes every export fail, although all bursts are served. The fix of operator-42 caused this, and stays because that bug omitted bursts silently | Such a store counts as silent, and never announces a `RepairedLossNumber` | Let it announce a loss if the lost server had confirmed that no record depended on it |

fix-72 was [fixed later](bug-fix-72-removal-beside-a-failed-store.md).
