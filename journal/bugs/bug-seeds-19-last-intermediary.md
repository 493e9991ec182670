# A hold ended when the drained server had been the only link between two voters
- **Found by** the author of [seeds-19](bug-seeds-19-link-during-handoff.md), as its limit.
- **Cause:** a drain reported a safe shutdown while its server carried the detour on which a majority rested.
- **Fix:** it waits while it forwards between the only two live voters of a range, and `status` says so.
- **Test:** `TestDrainWaitsWhileOnlyItsServerConnectsTheRemainingVoters`.
- **Cost:** during such a double fault it also waits if another server could carry the detour. SIGTERM does not wait.
