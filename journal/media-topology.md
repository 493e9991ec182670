# Media topology and packetization

## Problem

A server's cost is per packet and per wake-up ([wake-up-cost.md](wake-up-cost.md)). Batching, a home server and relays
each promise fewer packets, and each uses part of the 400 ms deadline.

## Frames per datagram, and home servers

9 servers, 1,200 handsets and 58,000 listener-frames/s on the storm network for 30 s, at commit 3513312. The three variants
ran side by side on eight cores each, with the cores rotated between seeds 1, 2 and 3.

| `benchmarks/measure.sh` variant | `steady.small`: 3 frames, direct | `steady.one_frame` | `steady.home_server` |
|---|---|---|---|
| Server CPU per listener-frame, µs | **13.3, 14.2, 14.7** | 19.0, 20.0, 20.6 | 17.6, 18.6, 19.4 |
| Server packets per listener-frame | **0.57, 0.59, 0.58** | 1.27, 1.28, 1.29 | 0.87, 0.87, 0.89 |
| Missed pairs, of about 9,200 | 0, 0, 1 | 0, 0, 0 | 0, 0, 0 |
| Press to grant p50, ms | 138, 140, 143 | 140, 143, 143 | 150, 153, 154 |
| Press to ear p50, ms | 311, 314, 315 | 313, 315, 314 | 325, 328, 328 |
| Frame delay p50, ms | 285, 290, 286 | 268, 276, 268 | 277, 283, 278 |
| Packets per minute of an idle handset | 79, 75, 73 | 83, 84, 77 | 57, 57, 54 |

Three frames per datagram save 29% of the CPU for 16 ms of frame delay. Press to ear does not change.
They are the default.

A home server was expected to save packets by batching between servers. It sends and receives half as many again and costs 32%
more CPU: a group of ten has about one listener per server, so the extra hop shares almost nothing. It stays behind
`UseHomeServer`, because it saves a quarter of an idle handset's packets.

## Relays against servers only

One incident of 2,000 members on 30 servers, 45 s, storm network, 10% of the handsets able to relay. One run each, with no violation.

| Variant | Through relays | Missed of 13,800 | Lost frames | Frame delay p50, p99, ms | Server packets per frame | Server cores |
|---|---|---|---|---|---|---|
| `incident` | 0 | 0 | 0 | 244, 290 | 0.66 | 1.16 |
| `incident.relays` | 61% | 1 | 17 | 290, 325 | 0.39 | 1.17 |
| `incident.churn_5`, on a busier host | 61% | 0 | 16 | 295, 339 | 0.45 | 1.54 |
| `incident.churn_50` | 60% | 1 | 30 | 287, 316 | 0.39 | 1.11 |
| `incident.churn_50_planned` | 60% | 2 | 15 | 289, 326 | 0.40 | 1.15 |
| `incident.churn_50_planned.lossless` | 65% | 0 | 0 | 287, 310 | 0.32 | 1.14 |

Relays cost 45 ms and up to two missed pairs in 13,800. A relay's busiest second averages 400 kbit/s.

They removed 41% of the servers' packets but **no CPU** here. Each server has only 67 listeners, and the talker's two frames per
datagram, instead of three, wake all 30 servers more often; that probably cancels the saving. With many listeners
per server, relays halve the CPU ([cost.md](../docs/cost.md)). Not tried: enabling relays by listeners per server instead of group size.
