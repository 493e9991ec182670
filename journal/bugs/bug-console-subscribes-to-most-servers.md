# During a site's isolation, a console subscribed to most servers

- **Found by** the storm on 300 servers ([storm-runs](../storm-runs.md)). The three generator hosts with a console received up to 89,000 datagrams per second, against 20,000 on the others. Two fell behind, which made the run invalid.
- **Cause.** A console watches up to eight servers that others name as unreachable. In a large ring each server has other peers, and so names others. Each name displaced an earlier one, and each new subscription
  brought a copy of all recent alarms and a further list. With 150 simulated servers, a console subscribed to 71 in 15 s.
- **Fix.** A server that answers keeps its position in a full list for 10 s. That gives 28 subscriptions.
- **Test.** `TestIsolationOfALargeSiteCostsAConsoleFewSubscriptions`.
- **Cost.** If eight answering servers were named within 10 s, a further cut-off one without a hub on its side is watched up to 15 s later. A page's console already had such a rotation.
