# vcore-1: a ReadIndex of an earlier leadership confirmed a later renewal

- **Found by** an independent tester (a model), by reading, before any release had it. It could have caused two holders.
- **Cause:** a leader had begun to serve before its first commit ([stalling-voters](../stalling-voters.md)). Raft keeps a ReadIndex of that time
  beyond the leadership, and starts it in a later term, in which our batch numbers began again at 1. The model has no such library state,
  and 700 random scenarios did not meet it.
- **Fix:** no ReadIndex starts before the first commit of the term, and batch numbers never repeat. Either suffices.
- **Test:** `TestReadOfAnEarlierLeadershipConfirmsNoLaterRead`, in which a read succeeded without any answer before.
- **The same elsewhere:** Raft resets its other leader state with each term. Its shortcut for a sole voter skips the wait for that commit, which the fix covers too.
  Configuration changes already waited for it.
