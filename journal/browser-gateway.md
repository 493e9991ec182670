# The browser gateway's data path

This replaces the part of `browser-failover.md` in which a page listens through two gateways at all times.

## Problem

No benchmark had run pages. With the emulated page on the old gateway (commit 465542f, `pages_cost.json`, three runs), a
listener-frame cost 101 to 120 µs against 7.9 to 9.6 for UDP, and an idle server 16 to 19% of a core against 0.9 to 1.0%.
2% of the bursts were missed on clean links: a pre-empted page's last four frames were in transit when the gateway ended its burst.

## Cost

Single runs of that workload on a busy machine. The first step's parts were not measured separately.

| Step | µs per listener-frame | Idle, % of a core |
|---|---|---|
| Before | 111 | 19 |
| One non-blocking write per batch, from the loop; a standby subscribed only to the starts of bursts; pings every 4 s; a cached server list | 53 | 8.1 |
| Floors read after a sign of a change, not one to four times per second | 46 | 6.9 |
| The standby looks up no missed bursts (datagrams per frame 0.69 to 0.51) | 46 | 9.3 |
| The same on a quiet machine, three runs (UDP: 7.4 to 8.3; 1.0 to 1.3) | 35 to 40 | 6.0 to 6.8 |

That is 4.7 to 4.9 times UDP, and the target was 3. Of 3.7 s in one profile, the server's own loop took 0.93, the gateway's loop
1.51 (TCP writes 0.53), the goroutines that read 0.46 and the scheduler 0.58. A handset is visited every 80 ms, so its memory is cold.

| Option | Result |
|---|---|
| A standby that receives all frames and withholds them | Not built: it keeps half of the handsets' cost |
| Huge pages for the whole heap | 7% in one pair of runs. Not kept, because only the start of the process can reserve them cheaply |
| One subscription per gateway and group | Not built. The profile suggests 30%. The gateway would have to decide who may listen |
| Several frames per message from a talker | Not built; an estimated 4% |

## Overload

| Try | Workload | Admitted pairs missed |
|---|---|---|
| A loop per core | 2,500 pages on two cores | 39%. The server's loop keeps one of the two processors while it waits |
| GOMAXPROCS plus one | The same | 2.5% |
| GOMAXPROCS plus one per loop (kept) | The same | 0.2% |
| The same | 1,800 pages on three one-core servers | 14%. A collection takes half of the core for 0.6 s, and probably the standbys then add to the load |
| A reserve in the utilization; a busy standby does not start to listen | The same | 8 and 14%. Admission overshoots in the first seconds |
| Also a nominal capacity four times lower for pages (kept) | The same | 0.02% |

The price is capacity: a four-core server admitted 96,000 to 127,000 listener-frames per second and missed 0.06 to 29% of
the admitted pairs, and now admits 79,000 to 91,000 and misses none. The target was 375,000. A reserve on a host with idle cores refused presses
during every failover (0.3 to 1.2% missed), so it is limited by the process's own utilization.

## Failover

On nine servers with the faults of `storm_small.json`, 3.3% of the bursts were missed, mostly because a talker's gateway died.
Sending frames before the new gateway's grant, and no longer counting each link's delay twice against the deadline, gave 0.47%.
What remains is a paused gateway, which a talker notices after about 400 ms, and a gateway that was also the controller.
Talking through both gateways at all times was not built: a release would then not bound the expiry of the other gateway's copies.

Two mistakes on the way: early frames were buffered for one press only, which renumbered those of a second one; and the link's
delay was taken from the first round trip, which let frames play up to 409 ms after their capture.

## The emulated page

Four Chromium pages among 60 emulated ones had the same bytes, but 35 TCP segments upward against 22. A real page asks for each
new talker's display name. With that added, both have 463 segments down and 35 up in 40 s, and their bytes differ by 0.1%.
Neither missed a burst, of 68 and 1,020. A cache of 2 s for those names hid a change for five minutes, so only calls in progress are shared.

## Second pass: cost, failover and shared hosts

| Change | Gain |
|---|---|
| One datagram per batch and gateway loop, which names its recipients (`13d4df4`) | Datagrams per listener-frame 0.67 to 0.22 |
| A talker copies overdue frames to its standby, and related changes (`d9ea4a7`) | A quarter of `storm_small` on clean links: 0.52 to 0.025% missed, single runs |
| All cost changes together, three runs | 35 to 40 µs before, 27 to 30 after: 4.1 to 4.4 times UDP. Idle 5.5 to 6.0 times. One server admits 114,000 to 125,000 |

The profile is flat now: system calls are half of it, TCP writes 13%, the goroutines that read 8% and the scheduler 13%.

### The collapse on separate machines

`storm_small` with pages on 12 three-core hosts missed 65% while the servers used 11 of 36 cores. We guessed a packet limit. Half of that
workload on 6 hosts reproduced it, and refuted the guess: trains measured 150,000 packets per second, and a host carried about 25,000.
The tunnel took as much CPU time as the servers. From about 70% busy, steal time rose to 10 to 28% of a core, and audio was lost at every ring change and large burst.
A server saw idle time, so its utilization was 0.5, and its nominal capacity assumed the whole host.

| Step, single runs of the half workload | Server hosts, loss | Missed | Of those admitted | Violations |
|---|---|---|---|---|
| No reaction to late audio while congested | 6, 1% | 73% | 33% | 4,961 |
| The host is full at 75% busy, and its servers share the nominal rate | 6, 1% | 83% | 0.9% | 2 |
| The same | 15, none | 18% | 0.019% | 0 |
| Full at 80%; pages move from a load of 0.65 | 15, none | 3.4% | 0.021% | 0 |

In the third row one slow host refused every large group. Its gateway shed pages only at a utilization of 0.9, which admission never let it reach. In the fourth,
a group of 96 pages reserved half of a server, because each standby counted as a listener. That was removed before the runs in `docs/browser.md`; the 6 hosts were not run again.

Per second and 2,000 pages at about 85,000 listener-frames: 21,400 writes of audio, 3,900 talkers' frames, 1,300 pings, 9,300 batches to gateways, 2,100 refreshes
and 1,100 acknowledgements of a burst's start. With TCP's acknowledgements, `pages_cost.json` has 0.95 packets on the link per listener-frame, of which 0.5 are
audio segments and their acknowledgements. Notices of congestion and lists of servers each cost up to 1,000 to 1,700 writes per second during a change, and now wait for the next write.

### A link with a packet limit

Three servers in network namespaces, each behind one `tbf` queue of 6,000 packets per second for both directions; `pages_cost.json` offers 9,000.

| Code | Admitted bursts missed |
|---|---|
| Writes count as one datagram; the limit falls to about 4,700 after the start | 98%, with `no_quorum` |
| The host's packets count; the limit exists from the start | 0 |
| The same; the limit falls after the trains | 98%. The retries of 1,200 sessions per server keep the link full. **Open** |
| No reservation for standbys | 97 and 98%. The wrong reservation had hidden that an idle gateway measures too few packets per datagram |
| At least 2.5 packets per datagram (kept) | 0 in two runs, at 3,300 to 3,700 listener-frames per second |

| Not built | Why |
|---|---|
| A gateway's handsets subscribe only to their own server | It would save four of six sessions per handset, but add a hop. In a large ring a gateway has one or two members of a small group, so little would be shared |
| A talker sends one segment per batch | About 6% of the packets, but TCP would notice a lost segment 60 ms later |

### Using the page

A new tab listed two bursts as missed that the first tab had played: the last tokens were stored only on a change of selection or `pagehide`, which a phone need not send.
Revoke was active at once for the next holder, so a slow double click could end two holds. Both are fixed. Deleted groups, 64-character names, a revoked or demoted
dispatcher, paused servers and full storage showed true texts. A stored account or alarm list that is valid JSON of another shape stops the page; the page never writes one.
