# core-3: after a pause of one site, a single crash gave `no_quorum`

Found by an independent tester (a model), in the core.

- **Cause.** Each of the ten paused servers answered late and stretched the probe interval, which then applied to every peer.
- **Fix.** Late answers count once per site and tick of 250 ms.
- **Test:** `TestCrashAfterPauseOfAnotherSiteCausesNoRefusal`, which failed before.
- **Cost.** Under real overload the interval needs up to 1 s longer to reach its maximum (calculated, for three sites).
- **Rejected:** a stretch per peer. An overloaded observer would first declare every peer down twice.
