# Who may listen: stamps instead of server states

This replaces the six server states of [stale-replicas.md](stale-replicas.md).

Problem: a server inferred from five signals whether its membership checks were fresh (leader silence, failed parents, its own pause,
the number of reporters, the age of a check). Each failing seed added one. Seed 65489 still leaked: the server's only reporter had been cut off.

Decision: the frame carries the requirement. `forwarder/authorize_stamp.go` has the rule; about 170 lines of inference went.

| Question | Options | Chosen |
|---|---|---|
| What is a revision? | Raft index; the directory's version of the group | The version: snapshots of the previous release have no index per group |
| When does a removal enter the stamp? | 1 s after it was applied; 500 ms after the last batch that found no removal | The second. A replica that applies a removal 10 s late would otherwise leak for another second |
| Per-frame cost | Compare per subscriber and batch; suspend subscribers when the stamp rises | Suspension: the fan-out loop is unchanged |
| Parents without stamps | Keep the old states for them; treat their latest reply as the stamp for 3 s | The second, with a refresh every 2 s. It costs a few datagrams during an upgrade only |

Seed 65489 passes. Seed 904498 is a revocation, which is outside the group's log and needs its own rule.
Simulated before and after: delay_spikes 0.055 and 0.055% missed, lte_trace 12.7 and 13.1%, busy_stalls 6.6 and 6.7% of admitted bursts.
