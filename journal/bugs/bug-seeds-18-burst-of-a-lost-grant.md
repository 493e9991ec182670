# Listeners learned of a burst whose grant the log had lost only at the next grant

- **Found by:** the simulator's random scenarios.
- **How it showed:** no `EventBurstMissed` after a restore or an old disk.
- **Cause:** a refresh named only the tokens of the log.
- **Fix:** each publication of a store includes its last burst's token, and a refresh names the highest.
- **Test:** `TestCrewLearnsOfAFallbackBurstWhoseGrantAnOldDiskLacks`, `TestReturningListenerLearnsOfABurstWhoseGrantTheBackupLacks`.
- **Cost:** one field per store and group in the index, once all servers have protocol version 5.
