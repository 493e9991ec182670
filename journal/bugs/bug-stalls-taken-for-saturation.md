# A stalling server took its stalls for saturated cores

- **Found by** a model in real runs of `uneven_hosts.json`. The new limit of shared cores had caused it.
- **Symptom.** A server with stalls of 30 ms and a utilization of 0.07 learned a capacity of 2,700 datagrams per second instead of 33,000, and presses were refused.
- **Cause.** The limit followed the contention delay, which repeated stalls raise until the ambient lateness has caught up.
- **Fix.** It ignores that delay while the processors have spare time (`SaturationDelay`).
- **Test.** `TestStallsBesideIdleProcessorsAreNoSaturation`.
