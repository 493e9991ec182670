# The control plane at ten times the scale

All figures are simulated, with `ringtalk sim --no-frames --workload FILE`: holders keep the floor but
send no frames, and nodes have unlimited CPU. Rates per server over periods of 2 to 5 s come from a
scratch build that also stubbed X25519 agreement and certificate verification.

## The first full run did not finish

`control_plane_10x.json` (1,000 servers, 400,000 handsets, 60,000 groups) formed its ring and stored its
groups. After 55 minutes it was still starting handsets, in 52 GB, and we stopped it. The simulator
is single-threaded, so it is what breaks first. **No figure exists for 400,000 handsets or 8,000 requests/s.**

We then kept the two dimensions that do not divide among servers, ring size and incident size, and
reduced the standing load.

| | `storm.json` | `control_plane_1000_servers.json` |
|---|---|---|
| Servers, sites | 300, 3 | 1,000, 5 |
| Handsets, requests/s | 40,000, 800 | 24,000, 480 |
| Incident | 2,000 | 20,000 |
| Violations | 0 | 0 |
| Press-to-grant p99 | 162 ms | 192 ms |
| Mean packets/s per server | 849 | 485 |
| Busiest server over the mean | 1.9 | 19.5 |
| Highest rate of one server | 8,000 packets/s | 16,900 packets/s |

Both runs add and drain 1 server in 30, kill a controller and isolate a site.

## What grows worst

1. **The controller of a large incident** was the busiest server. Our reading: a handset joins through
   any server that it has a session with, and that server subscribes to the replicas, so during a surge
   they serve up to 1,000 servers and not only the 96 fan-out servers. With frames, each would get a copy.
   Redirecting such joins would bound it, at the cost of a handshake before the first audio. Not changed.
2. **Sessions between servers approach a full mesh** when a roster is imported, because each range
   delivers assignments to most others: 900 sessions per server for 60,000 groups.
3. **Gossip** after adding or draining 33 servers is 1,200 to 2,000 records/s per server for some seconds.

## The full run, later

With one core per site and stubbed cryptography, the run takes 17 minutes and 46 GB (a2865a1; the figures are in `full-scale.md`).
It had no violation. Entry servers now get frames and verdicts from a fan-out server once a large group is announced, and the busiest server
fell from 19.5 to 2.5 times the mean, although the two workloads differ in their standing load. One server still handled 52,182 packets in
one second. The report does not say which or when. Over the whole run the busiest was the incident's controller, which the workload kills and restarts.
