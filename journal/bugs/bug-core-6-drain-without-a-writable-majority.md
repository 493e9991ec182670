# core-6: a drain without a writable majority never ended

- **Found by** an independent tester (a model), of the core.
- **Shown:** with one of three disks full, the drain of another server was accepted and made no progress.
- **Cause:** `CheckRemoval` counted reachable voters, while a handoff needs voters that can write.
- **Fix:** both use `canAcknowledge`. Simultaneous drains of all servers, which the tester also noted, are still accepted; no fix was tried.
- **Test:** `TestRemovalIsRefusedIfTheRemainingMajorityCannotWrite`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** none.
