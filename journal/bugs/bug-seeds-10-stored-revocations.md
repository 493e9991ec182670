# seeds-10: a revoked handset plays audio after a simulated restart of all servers

- **Found by** the checker, with seed 1416747 at `7cda3fd`. The handset connected for 58 ms, 6.6 s after its revocation.
- **Cause.** Simulated servers started without a revocation list. A real server loads the file `revocations` before its event loop runs.
- **Fix of the simulator.** It saves the list 100 ms after a change, on a volume that shares the disk's faults: a wipe loses it, a rollback makes it old,
  and a full or stalled disk keeps the previous one. No rule of the checker changed.
- **The same mistake in the product.** A loaded list entered the stamp only after 500 ms. After a restart of all servers, one that had been down during the
  revocation accepted its peers' messages until its own gossip was answered. The loaded revision now enters the stamp at once.
  No leak was shown for this: 150 seeds without loss and 600 with 10% loss played no frame, since the gossip was faster than the handset.
- **Tests.** `TestRevokedListenerPlaysNothingAfterARestartOfAllServers` fails with 2 of its 16 seeds without the stored list.
  `TestFirstDatagramsAfterARestartHaveTheStampOfTheStoredRevocations` fails without the stamp. Seed 1416747 passes.
- **Cost.** None.
