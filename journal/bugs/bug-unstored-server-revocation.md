# `remove-server` confirmed a revocation that no disk had

- **Found by** review, as a lead, and reproduced with the test below.
- **Shown:** without a majority of range 0, and with a data directory in which the revocation list could not be written, the removal succeeded.
- **Cause:** `RevokeServer` ignored range 0's error, and nothing waited for the server's own copy of the list.
- **Fix:** after that error, the server writes its copy before it answers. If that fails too it answers 503, and the command line asks its next server.
  A removal is also written to the membership table at once, instead of after 5 s.
- **Test:** `TestRemovalWithoutAMajorityIsConfirmedOnlyOnceItIsStored`, which fails without the fix.
- **Cost:** one fsync per removal without a majority.
