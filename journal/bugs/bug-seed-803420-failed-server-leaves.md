# Seed 803420: the repair of recordings never ended

- **Found by** the simulator, at `0f73781`. An independent tester (a model) later showed it on real processes, where no burst was confirmed (operator-69).
- **Trace.** server-4 was isolated, and regarded server-1 as failed. server-1 was the last server of the second site, and drained meanwhile.
  After the partition, server-4 still required two sites, and found no second copy for any record.
- **Cause.** `memberStatus` had one value for "failed" and "left", so that change did not invalidate the cached separation rule.
  A plain `remove-server` of a site's last server after `hold_down` had the same effect on every server.
- **Fix.** The status distinguishes the two.
- **Test.** `TestRepairEndsAfterTheRemovalOfAFailedLastServerOfASite`.
- **Cost.** One more pass when a failed server is removed.
