# Idle traffic: renewals, floor reports and registrations

## The problem

In `target_density.json`, idle traffic was a third of all datagrams. Per second, servers' refreshes took 1,370 and floor reads 1,060, and both grow with the streams of a gateway.
The least is zero, if they share the datagrams of the ring's heartbeats. By itself, it is one exchange per pair of servers in the 8 s for which "Floor is free" may rest on a report.

## The design

- **Renewals.** A parent's reply to a server has a tag, a hash of the request and the reply. Every 7 s the subscriber sends its tags, with its heartbeat. The parent confirms the unchanged ones and sends the replies that changed.
  A confirmation only postpones the ordinary refresh. Loss, a restart, a slow path, a changed request or a parent of protocol 4 therefore need no code: the refresh follows within 12 s of the last confirmation.
- **Floor reports.** Those replies carry each replica's epoch, and the leader's token while the floor is free. The leader's report and a majority in its epoch prove what a read proves, as of the renewal's send time.
  The gateway reads only without such a proof younger than 8 s, after a burst, and for consoles.
- **Registrations** are refreshed every 12.25 s instead of 7.5 to 12.5 s, and with a Subscribe to the same server.

## What each gains

Idle datagrams per second at the servers, sent plus received, on half of `target_density.json` (18 servers, 490 handsets). One run each on three cores with much steal time.
Only the last run was valid under load, so only the idle period before the load is compared.

| Change | Row | Before | After |
|---|---|---|---|
| Renewals, before pages were placed | Servers' subscriptions, and other messages between servers | 551 + 152 | 92 + 272 |
| Floor reports, with placement | Raft and floor reads | 263 | 31 |
| Registrations, simulated `budget.json` (3 servers) | Per idle handset and minute | 12.2 | 2.9 (7d72c679: about 8) |

A registration shares a datagram only if the registrar is a parent, so a large ring gains only the sixth that the interval gives.

All three together, after placement (614b3169), in `target_density.json` on a quiet 32-core machine. The runs alternated, all were valid, and their vCPU wait was 2.5 to 4.9 s.

| | Before | After |
|---|---|---|
| Datagrams per listener-frame | 1.091, 1.113, 1.097 | 1.023, 1.032, 1.016 |
| Servers' CPU time per listener-frame, µs | 54.7, 54.3, 52.3 | 47.7, 48.2, 45.8 |
| Missed pairs | 1, 0, 0 | 0, 0, 0 |

Nothing was measured with thousands of streams per gateway.

## Costs

- A parent rebuilds each reply, without its route, every 7 s to hash it. A subscriber keeps one reply per parent and stream.
- A server learns of a parent's load and stalls every 7 s, where it did so with every stream's refresh.
- The registration's timing changed four scenarios. They showed [a stale token](bugs/bug-stale-ended-token.md), which renewals had made older, and [an unreliable detector](bugs/bug-limited-link-undetected.md).

## Options that were not built

The gains are estimates, per listener-frame of `target_density.json`.

| Option | Gain | Why not |
|---|---|---|
| One digest per peer instead of a list | None below 120 streams per peer | Every burst changes a reply, so digests would mostly differ |
| Longer intervals | As above, less a third | A lost notice and a stale display would last longer |
| Pushing the floor after a burst | 0.005 | The read also proves the majority |
| A handset refreshes each parent every 16 s, or gets every second reply | 0.006 | Slower notice of a NAT's rebinding or a dead parent, and close to the 22 s after which a session counts as silent |
| One refresh phase for a handset's groups | Below 0.001 | In a large ring its groups have different parents. A console would get 200 replies at once |
| No acknowledgement of a pong | 0.006 | It is the gateway's only sample of an idle page's round trip |
| A standby page registers every 18 s | 0.002 | Presence needs 15 s |
| No WebRTC on a standby until it is needed | 0.02, and half of the DTLS handshakes | A failover would start on TCP, and its handshakes would come with the loss of a site |

## Wrong guesses

- The first tag covered the whole reply. The fields that follow the load would then have resent every reply on a busy server, and building the route was most of the hash's cost. They are now in the renewal's answer, or hashed directly.
- The recording service forgets a group 30 s after its last reply, and with it the token from which pages learn of missed bursts. A confirmation therefore repeats the kept reply to it.

## What remains

Per second in the half workload, of 1,890: STUN and RTCP 490, which the browser times; pages' pings with their acknowledgements 410, which presence needs; pages' registrations 170; UDP handsets 285; heartbeats 290.
