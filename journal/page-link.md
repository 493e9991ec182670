# The page's link: datagrams beside the WebSocket

Sessions 2 and 3.

## Open

- **At 2% loss, `pages.json` missed 0.078% against 0.05%**, in one run. [browser-gateway.md](browser-gateway.md) has the runs and the cost.
- **A third of a gateway's datagrams carry no new frame**: repairs and copies 11%, pongs 5%, acknowledgements 5%, and control messages the rest.
- **Long runs of losses.** A repair has up to 16 packets whatever the link. With runs of 8, 0.2% of the frames are late in the model. The probes could grow per link.
- **Overload.** The repairs' budget lets a late server double its datagrams. In the overloaded runs below, pages had up to 3.2 packets per listener-frame, and UDP handsets 2.7.
- **A talker sends about 230 kbit/s** (computed), on clean links too. The gateway could say that it sees no loss, and a frame could omit its header of 29 bytes.
- **Without UDP, K85 remains**: behind a proxy, or in a browser without `RTCRtpScriptTransform`. The benchmark has no key that blocks a page's UDP.
- **Phones and Safari are untested**, and so is the battery's cost of two silent tracks. A page whose sound is off cannot send datagrams, and uses the WebSocket.
- **K120 has no cure that keeps the promises** (Session 3, by reasoning). A worker could encode and send during a stall of the main thread, but only that thread gets the release.
  The worker would thus broadcast what the user says after it, for as long as the stall lasts. `stalls.test.ts` forbids that, and K120's test allows 200 ms of loss in a stall of 1.1 s.
- **K63 needs signed bundles.** Taking a bundle that most of the known servers offer was considered and not built: two of three servers could then use every page's key.
- **The alarms of fix-60 exceed what their link carries in 1 s.** The test's 300 alarms get 13 bytes each, and an ID has 16. Sending only their count first would pass it, and deliver nothing sooner.

## Session 3: the receiver times the losses

A page acknowledged every datagram, 0.35 packets per listener-frame. Each datagram now says when the next is due, and the page reports one that is 20 ms overdue,
or a gap. The sender then times that message as before. One datagram per 400 ms is acknowledged, which bounds the buffer and finds a dead path.

A model sent 600,000 batches of three frames with a talker's jitter. The last columns are the batches per 100 bursts that took longer than that on the listener's link.

| Design | Loss | Datagrams per batch: down, up | 170 ms | 190 ms | 210 ms | 230 ms |
|---|---|---|---|---|---|---|
| Every datagram acknowledged | 1% | 1.15, 1.04 | 3.8 | 0.23 | 0.03 | 0.03 |
| Reports | 1% | 1.10, 0.24 | 6.7 | 0.89 | 0.08 | 0.02 |
| Reports, and probes in the first round (kept) | 1% | 1.12, 0.24 | 4.0 | 0.22 | 0 | 0 |
| Every datagram acknowledged | 2% | 1.26, 1.06 | 8.5 | 0.41 | 0.04 | 0.01 |
| Reports | 2% | 1.17, 0.28 | 13.4 | 1.96 | 0.31 | 0.07 |
| Reports, and probes in the first round (kept) | 2% | 1.21, 0.28 | 8.0 | 0.73 | 0.13 | 0.09 |

So at 2% loss the tail is somewhat worse. A report is evidence of a loss, which is why its first round can afford probes. Acknowledging every second datagram
was not built: by calculation it repairs a quarter of the losses 60 ms later, and saves only half.

**A mistake that the model could not show.** A report was a datagram without messages, which a talker's next frame replaces in the queue of slots. A trace of late frames on real
servers showed eight reports without a repair. Every datagram now carries the flag until the message arrives.

**SRTP.** The library's context took 7% of the servers' time, mostly in cache misses on its maps and replay detector. `rtpconn.Channel` now builds the nonce itself, on the standard
library's AES-GCM. Its test compares it with the library, and the browser tests with Chromium.

## Problem

At 2% loss, pages missed a sixth of the bursts. TCP repairs a segment only after a later one has arrived or after over 200 ms, and holds back all that follows.
A burst has about 50 batches, and one late batch is a miss. For 0.05%, a batch may thus fail once in 100,000 times. With losses in runs of two,
that takes about 12 packets within 200 ms of a loss. No fixed redundancy affords that, so the transport must allow our own repair.

## The transports

The commit "Prototype five transports for a page's audio", which the next one reverts, sends a batch of 300 bytes every 80 ms to 25 links of one Chromium 156.
A TUN device adds 33 to 53 ms and 2% loss in runs of two, each way. Except on one WebSocket, each message also has the two previous batches. Nothing else repairs.
A batch is late after 230 ms. Only the downlink was measured. The host's load average was 60 to 300, so compare the ratios.

| Transport | Missed bursts of 200, each run | Gaps over 200 ms | Server CPU time per batch, µs | The operator needs |
|---|---|---|---|---|
| One WebSocket | 56, 44, 52 | 32, 20, 30 | 46, 40, 25 | Nothing |
| Four WebSockets in turn | 25, 26, 27 | 6, 12, 12 | 39, 24, 34 | Four times the sockets and handshakes |
| WebTransport datagrams (webtransport-go) | 27, 16 | 7, 7 | 178, 337 | A further UDP port, and certificates that the server replaces within 14 days |
| Unreliable data channel (pion/webrtc) | 34, 60, 52 | 14, 18, 13 | 814, 728, 519 | A UDP port |
| RTP with an encoded transform (pion/webrtc) | 18, 26, 25 | 8, 4, 3 | 101, 88, 81 | A UDP port |

- Three copies of a batch should miss 12% on this link, and three transports did. So none is enough by itself.
- Four WebSockets cannot carry a repair of 12 packets: each loss blocks one of them for a round trip or more.
- The data channel was worse than its copies predict, probably because SCTP's congestion control held messages back.
- **RTP was chosen.** It alone has no acknowledgements or congestion control of its own, so a packet is one AES-GCM and one `sendmmsg` entry. The prototype's cost
  is that of pion's full stack. `rtpconn` keeps only its STUN, DTLS and SRTP, on the server's own loop and port, and has no goroutine after the handshake.
- The first WebTransport runs failed because their certificate had no name. Earlier runs with 50 links overloaded Chromium, and are left out.

## Decisions

- **One ordered stream of all messages**, not a path for frames alone. Pongs, grants and the start of a burst suffer from TCP too, and nothing above the link had to change.
- **The sender timed the losses** until Session 3. I took a receiver's request to need half a round trip more, but a missing acknowledgement takes as long.
- **A page sends in slots of 10 ms**, because a browser sends RTP only for the frames of a track. SCTP for the uplink would have cost the goroutines that RTP saves.
- **The server is the DTLS client.** It then sets the retransmission timer, and need not stay for a lost last flight.
- **Every link uses the path**, standbys too. Opening it at a failover would take four round trips.

### What unordered audio would gain

`order_test.go` counts the frames whose first copy arrives in time, but which wait for an earlier message beyond 220 ms. That is the most that unordered
delivery of the same datagrams could gain. Each row has 60,000 frames at 2% loss, with a WebSocket that takes 600 ms.

| Link | Late frames (held up), at first | When the datagrams after a failed repair repeat the whole gap |
|---|---|---|
| Runs of 2 | 0 (0) | 0 (0) |
| Runs of 8 | 208 (4) | 108 (8) |
| An outage of 200 ms every 10 s | 576 (104) | 216 (0) |
| An outage of 500 ms every 10 s | 2,780 (84) | 2,132 (32) |

A message above 1,149 bytes takes the WebSocket, and its loss does hold up the frames behind it. Large transfers use the standby.

### Redundancy and batch size

A model chained a talker's and a listener's link for 15,000 bursts per row. The figures are missed bursts in percent, by the time that the two links and the batch may take.
The page repeated its frames for 70 ms. The gateway's repetition included a repeat after 30 ms, which was not kept, so the kept design lies between the rows.

| Loss | Gateway repeats | Frames per batch | 340 ms | 325 ms | 310 ms | 295 ms |
|---|---|---|---|---|---|---|
| 1% | No | 4 | 0.013 | 0.020 | 0.120 | 1.013 |
| 1% | Yes | 4 | 0 | 0 | 0.007 | 0.187 |
| 2% | No | 4 | 0.060 | 0.100 | 0.427 | 2.507 |
| 2% | No | 3 | 0.113 | 0.147 | 0.160 | 0.307 |
| 2% | Yes | 4 | 0.027 | 0.033 | 0.113 | 0.587 |
| 2% | Yes | 3 | 0.020 | 0.027 | 0.033 | 0.053 |

Slack decides: 30 ms are a factor of 20. The page's window became 90 ms by calculation, to lower the floor of the first column.

## In browsers

- `npm run compare:emulation`, two runs at 2% loss on a busy host: four Chromium pages had 1.18 and 1.34 packets per listener-frame, and missed 0 of 64 bursts
  each time. 120 emulated ones had 1.15 and 1.27, and missed 4 and 2 of 1,920. So few bursts cannot confirm a rate of 0.05%.
- Firefox 153 uses the datagrams if the server's address is not loopback. That was checked once by hand; its test uses loopback, and so the WebSocket.
  The bundle of dcdc0b6 talked and listened beside a new page, also checked once.
- **Slots of 20 ms**, which a browser may have despite the answer's packet time, are all filled by a talker. In the model its frames were 447 ms late at p90, and are
  now under 73 ms, since a datagram replaces a waiting one that it covers. Which browsers have such slots was not measured.
- **The copies of a cold link** delayed the next frames at a talker's planned move. Chromium's listener paused or lost 40 to 380 ms in 5 of 10 restarts, and in 0 of 3 on
  WebSockets. The first guess, that closing a peer connection stalls the audio thread, was wrong. Since copies and new messages take turns, 0 of 7 moves had a pause;
  one run had 70 ms later on, at a load average of 87.

## On servers

`pages.json` on a quiet machine of 32 cores, at b3f6259c. With dcdc0b6 it missed 22 to 57% at 1% loss.

| Loss, seed | vCPU wait | Missed | Violations | CPU time per listener-frame | Packets per listener-frame |
|---|---|---|---|---|---|
| 1%, 31 | 0.8 s | 0.31% | None | 31.5 µs | 1.08 |
| 2%, 32 | 0.9 s | 0.59% | 6 of P3 | 32.7 µs | 1.17 |
| 2%, 33 | 24 s, with a stall of 240 ms | 12.3% | 92 of P3 | 36.9 µs | 1.22 |

The first two match the model's column of 295 ms. The frames' lifetime was the limit, and was raised afterwards.

On the final code, one run on the busy host (600 pages on three servers, 2% loss, no faults) missed 0 of 4,897 pairs, with 1.5 packets per listener-frame.

Two mistakes cost the comparison of batch sizes. One series ran three benchmarks at once, and all 18 were invalid, those of UDP handsets too
(vCPU waits of 245, 114, 63, 176, 0.8 and 6.8 s; 9 to 97% missed). In the other, the untested candidate crashed its servers, probably on a nil sender (waits of 1.6, 2.5 and 9.5 s).
