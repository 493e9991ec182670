# K31: a revocation succeeded while a partition kept it from a group

- **Found by** the project's own [analysis](../revocation-stamps.md).
- **Symptom:** the handset went on talking in a group whose majority was separated from range 0's.
- **Cause:** success meant only that range 0 had stored the revocation.
- **Fix:** `revoke` and `delete` succeed only when a majority of every range has confirmed the list. Otherwise they fail after 3 s, and say that the
  revocation holds on the reachable servers. It spreads when the partition ends.
- **What no fix can give:** no message crosses the partition, so its other side could stop the handset only by stopping all calls whenever
  range 0 is unreachable. A demotion and the replacement of a device do not wait for all ranges, so that a lost range does not stop enrollment.
- **Test:** `TestRevocationFailsWhileAnotherRangeServesBeyondAPartition` failed on the old code. `TestNoGrantFollowsASuccessfulRevocationAcrossAPartition` replaces the expected failure, which
  required both a success and no grant, and so could not pass with any design that keeps those calls.
- **Open:** `TestNoGrantFollowsAnUnconfirmedRevocationBeyondAPartition` is expected to fail. The far side receives the same messages with and without
  the revocation, so it acts alike in both runs. Without it, a group that has its majority must keep its calls. It therefore keeps them with it.
- **Cost:** at least 100 ms per request, and an error while any range has lost its majority.
