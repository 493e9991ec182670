# Placing a page on its group's servers

## Problem and roofline

A gateway takes the stream of each group of its pages. With pages on random servers, a batch crossed to 0.35 to 0.40 servers per listener, and a server
subscribed to about 1,400 foreign groups (model of the target). Steering moved one page per second and gateway, so it needed 16 minutes, and paid both
handshakes twice. With every page on the servers of its first group the model gives 0.10 copies, and half of the foreign streams.

## Design

- **Asked before the hello.** A first load sends `locate` with its signed delegation. The origin checks it, reads the handset's record and the group's size, and names up to three servers. That costs one TLS handshake
  and two directory reads, but no Noise or DTLS handshake. The socket stays open, so a page whose placement refuses or hangs sends its hello there.
- **Stored.** Later loads dial the placement directly. The primary gateway computes it again after a selection and every 30 s, and queues a change behind its next write.
- **The servers** are the group's voters, or one fan-out server per site by rendezvous hashing of the handset. So a group of 40,000 is spread like its UDP listeners. Servers that are down, draining or
  without weight are omitted; one that sheds load or stalls refuses a dial that is marked `placed`.
- **The group** is the selected one, or the one that an incident displaced. A new sign-in has no selection, so the origin takes the group that the page is about to select.
- **The page moves itself**, 2 to 10 minutes after it finds that it is not on the first two servers. The gateway's steering is deleted. A cached page of 7d72c679 is therefore no longer steered.

| Option | Why not |
|---|---|
| An HTTP redirect or lookup before the WebSocket | It would tell anybody where a group is, and that it is large |
| The gateway answers a hello with a redirect and closes | A placement that the browser cannot reach would then cost a further connection, with a press waiting |
| Naming the replicas without reading the group's size | The pages of an incident of 5,000 would make their TLS handshakes at three servers |
| Placing by the busiest of the page's groups | A server knows the activity only of groups that it carries, and it changes by the minute. A gain needs the members to agree, and crews select the same group |
| All pages of a small group on one replica | It saves up to 0.04 datagrams (calculated), but two thirds of them get a link that is 15 ms slower each way |
| The standby on a replica of the second group, carrying that group | At most 0.03 (calculated), for a primary connection per group |

## Measurements

`target_density.json` from a cold start, alternately on 32 quiet EPYC cores, with vCPU waits of 0.3 to 0.7 s. The commits differ only in placement. No run had a violation.

| | Datagrams per listener-frame | Server CPU, µs per listener-frame | Missed pairs of about 1,880 | Playout p50, ms | Busiest server over the mean |
|---|---|---|---|---|---|
| Before | 1.678, 1.694, 1.688 | 100, 91, 92 | 0, 0, 1 | 221, 221, 226 | 2.1, 2.2, 2.2 |
| Placed | **1.116, 1.090, 1.096** | **54, 52, 54** | 0, 0, 0 | 218, 216, 220 | 3.2, 3.6, 3.2 |

Connecting all handsets took 3.5 to 3.8 s before, and 3.9 to 4.0 s after. The busiest server does less than before, in a smaller total.

Cold starts on four shared cores, with a temporary trace in the emulated page. The host was contended.

| Pages, servers | Time to connect, s | Hellos per page | Primaries outside the placement |
|---|---|---|---|
| 450, 9 | 4 | 2.00 | 0 |
| 1,200, 12 | 10 to 15 (three runs) | 2.02 to 2.04 | 0.1 to 1.3% |
| 2,400, 18 | 28 | 2.01 | 1.9% |
| The same, with the host far more contended | Over 50 | 8.9 | Many never attached |

These runs had the gates for handshakes. Without those, 2,400 pages collapsed in two of two runs, both with and without placement.
In Chromium, the new page on servers of 7d72c679 and the old page on new servers each passed three failover tests.

The loss of a talker's gateway together with its controller, in the simulator with a model of the page (30 seeds each). The hold always kept its token.

| Fault | Frames lost in the other sites |
|---|---|
| The process dies, and its sockets close | 0 |
| The host goes silent | 0; 3 in 8 seeds before the fix of [gateway-2](bugs/bug-gateway-2-acknowledged-batch-of-a-page.md) |
| The server is cut off, and still answers the page | 2 to 37 |

Chromium with real servers received every frame through a kill and through a pause of that server (`failover.test.ts`, one run each).

## Costs

- **A gateway that is cut off costs its talkers up to 0.75 s.** As a replica it still acknowledges their frames until it [notices the cut](bugs/bug-cut-off-gateway-confirms-frames.md). A UDP talker has the same wait. Before, that took the loss of a whole site.
- **Pages are less even.** On 27 servers with 13,000 pages the most sockets were 1.26 times the median, against 1.13. A slow host sheds them as before.
- A first load takes one more round trip, and a TLS handshake unless its origin is in the placement.

## Wrong guesses

- That a stalling server should refuse every placed page. On real hosts, slow and stalling servers refused 9,100 dials in a run. Stalls now refuse no standby, which was not measured again.
- That any of the three servers is as good. After the loss of a site its pages would have stayed away for good.
- That the standby wins the race for primary in a crowded start, since 12 to 70% of the pages had theirs in another site. A preference for the origin's site changed nothing, and was not committed:
  most of those pages had left a server that stalled.

## What remains

Frames between servers are 0.11 per listener-frame in a disturbed run, against 0.23 before and a least of 0.04. By the model, 0.06 are the copies to the other two sites and to the gateways of second groups. The rest are
the single frames at a burst's start, the starts for standbys, and the second replica of a UDP talker in a large group. Each of those three buys latency or a failover, and none is above 0.01 (estimated).
