# Healthy servers answered 503 on `/readyz` during a change of leader

- **Found by** a lead that the simulator confirmed: during one graceful restart, 127 checks of the other servers failed, at intervals of 2 ms.
- **Cause.** The check that makes a cut-off server unready requires a live leader for every local range. A range has none during a transfer or an election. `f440436` has no such check.
- **Fix.** A replica that reaches a majority counts as ready for 1 s without a leader. `status` and the metrics are unchanged.
- **Test.** `TestServersStayReadyDuringChangesOfLeader` failed on the old code.
- **Cost.** A server that reaches a majority, but not the leader, becomes unready up to 1 s later.
