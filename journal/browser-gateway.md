# The browser gateway's data path

Session 2 made the gateway a fan-out server. The sections from "Problem" on describe the design that this replaced.

## Open

- **A page costs 2.6 times a UDP handset on `pages.json`, not 2** (3.2 in an earlier pair of runs). The server's own loop alone takes about as much as UDP handsets do in all.
- **`pages.json` misses 0.025 to 0.48%, not 0.05%.** Session 4 has the causes. The largest, at a server's crash, is gateway-2.
- **Single gaps of 201 to 237 ms break P4** in about half of the runs, within the window of the drain. In Session 4 each had one listener, and they were in the middle of their bursts. Packet loss alone causes such gaps (gateway-3), but the real ones were not traced.
- **gateway-1**: a gateway does not pace the connections of standbys. Its test shows only that. No valid run of Session 4 on the quiet machine refused a press.
- **`target_small.json` missed 0.82% against 0.5%** in Session 3, and has had no undisturbed run with the pages' changes of Session 4. A paused gateway still costs its pages about three frames.
- **2% loss has one full run**, which missed 0.078%.
- **One-core servers refuse presses at a third of their CPU time.** One run of Session 2. Suspect `nominalSocketRate` and the host's busy share.
- **A page whose two gateways are in one site keeps them.** That happens after repeated failures, and the site's loss then costs about 350 ms.
- **K51 is open**; its [entry](bugs/bug-K51-pages-on-a-full-link.md) has a new upper bound.
- **Each connection still has a `client.Handset`**, for its subscriptions, press, receipts and profile. It has no buffer, player or repair, but a socket
  and a session to its registrar.
- **A page's talker ignores the replica that a grant names**, because its server chooses the path.
- **Only the selected group steers a page**, so its gateway still watches the replicas of the scanned ones. The move has run with emulated pages only.
- **No step was measured separately on a quiet machine**, in Session 3 or from the third of Session 2 on.

## Session 4: where the misses are

A temporary trace recorded each late frame at the talker's gateway, at the listener's, and at the page.

### Frames expired 18 ms early per hop between sites

A page may start a frame until an age of about 370 ms. In the trace that age had three modes, 10 ms apart at a site delay of 11 ms. `EstimateClockBias` takes a large
spread of a new session's round trips for a queue, so after one late wake-up it counted most of the distance between two sites as a bias, for 30 s. That is nearly half of `pages.json`,
and the time after each restart. By calculation, one repair of a page's downlink ends at 290 to 330 ms.

| Version, 400 pages on the links of `conversation.json` | Latest start of a first frame, ms |
|---|---|
| Before | 345 to 375; 35% below 360 |
| No suspected bias between servers | 355 to 375; under 1% below 360 |

With four pauses of a server among 300 pages, the misses fell from 3.4 to 2.5% (67 and 49 pairs, one run each on a busy host).

The first version changed the transport for all servers. `delay_spikes`, `busy_stalls`, `storm_cellular` and `lte_trace` then had the same results as before, with seed 2. But two tests of a falling
link limit failed with their seed; they failed with 6 of 12 seeds before and 2 of 12 after (capacity-1). So only servers with pages omit the bias.

### Runs

`pages.json` on 32 EPYC cores, alternately. The candidate is 337f9183 with the trace, whose cost is included. Times are medians in ms.

| Code, seed | vCPU wait, s | Missed, % | Gaps against P4 | Press to ear | Release to grant | µs per listener-frame |
|---|---|---|---|---|---|---|
| b532a367, 5107 (invalid) | 82 | 12.2 | 361 | 358 | 561 | 25.9 |
| b532a367, 5108 | 22 | 0.062 | 1 | 353 | 530 | 22.4 |
| b532a367, 5109 | 0.5 | 0.012 | 0 | 351 | 508 | 21.1 |
| Candidate, 5107 | 38 | 0.133 | 1 | 328 | 402 | 23.6 |
| Candidate, 5108 | 0.4 | **0.48** | 0 | 320 | 394 | 20.3 |
| Candidate, 5109 | 2.0 | 0.025 | 1 | 326 | 398 | 22.0 |

**These runs show no gain in misses.** The candidate's 203 missed pairs were:

| Cause | Pairs |
|---|---|
| Two bursts of seed 5108 lost two or three frames at the crash, for two thirds or more of their listeners | 143 |
| Frames were late or lost for one or two listeners, mostly on the downlink | 31 |
| The talker's uplink delayed frames by over 170 ms | 13 |
| The listener or the talker changed its gateway | 10 |
| Not classified | 6 |

The talkers of those two bursts kept their gateways, and their frames arrived there in time. I infer that the replica had acknowledged a batch, and crashed while the copies for the other sites
waited in its emulated delay. A UDP talker gives a substitute its last acknowledged batch too. `passUpstream` does not, and that is the next thing to try.

The simulator confirms that mechanism (gateway-2). With the replica's last 15 ms of copies dropped, two of eight crash times across a batch interval cost the other sites four frames of a page's burst, and none of a UDP talker's.
Without the drop, neither lost a frame. A trial that sent a new replica the latest batches again lost none; it was not committed, because the product was frozen.

A model of one talker, one listener, their links and the jitter buffer had gaps of 207 to 279 ms in 4 of 54,000 bursts of 10 s, without any fault (gateway-3). That is one per 37 hours of listening.
By estimate a drain's window in `pages.json` has about 5 such hours, so the model explains only a part of the real gaps. It omits the servers' own delays and the standby.

An earlier series of an intermediate version met a contended host, with vCPU waits of 142 to 504 s. It missed 13, 52 and 15% of `pages.json` (seeds 5101, 5103, 5105; invalid), 2.4 and 4.0% of `conversation.json`
with pages (5104, 5106), and 12% of `target_small.json` (5102), where one frame played after 400.5 ms. A first run of b532a367 on the development host was invalid too, with 90%.

### Not built

- **A faster failover from a paused gateway.** Frames reach the standby at an age of 290 ms, and the listener at 340 to 430. An earlier keepalive would gain about 20 ms for 7% more datagrams (calculated).
- **A smaller margin for the frames' age.** The two estimates of a link's delay can err by 17 ms each, and overloaded runs have played frames at 395 to 412 ms.
- **Less CPU time.** The profile is flat: system calls 32%, the delivery to pages 13%, the scheduler 8%. The copies at a burst's end and the ramp add 4% to the packets of `pages.json`.

Session 3 blamed the emulated link for dropping a killed talker's packets. It keeps them, and in a run that killed 240 pages no burst was missed for that reason.

### A partly played burst

Listing a burst as missed closed its token, and so dropped its stored count. If the gateways then crashed with the report and the page was reloaded, `heard` said that it had reported or played nothing.
The page now keeps such a count like that of a whole burst.

## Session 3: cost, reconnection and stalling hosts

### Roofline

These unit costs come from `perf` on the development host (Xeon, virtual), with 1,000 pages on three servers at 1% loss. A UDP handset's listener-frame took 9.5 µs there, and a page's 28.6.

| Part of a page's listener-frame | Count | Each, µs | Total, µs |
|---|---|---|---|
| Send and seal a datagram | 0.43 | 3.7 + 0.6 | 1.8 |
| Receive and open one | 0.2 | 1.8 + 0.5 | 0.5 |
| Wake-ups of two loops | 0.03 | 24 | 0.7 |
| Floor control, recording and streams between servers, as for UDP | | | about 6 |

That is 9 µs. The rest is cache misses on each page's state, which a batch finds in about 25 objects, and the runtime's scheduler.

### Steps

The local figures are single runs on a shared host. The generator's own time fell by a third between the first two, so part of that step is the host.

| Step | Gain |
|---|---|
| 1. A page acknowledges only [overdue batches](page-link.md) | 28.6 and 27.1 to 20.3 µs; 1.12 to 0.83 packets per listener-frame |
| 2. A link runs on its page's loop, which sends on the server's socket | 20.3 to 18.3 µs. The server's own loop fell from 54 to 26% of the time, and no longer limits the pages to one core |
| 3. SRTP without the library's context | It had 7% of the profile; sealing and opening are now under 1.5% each |
| 4. The pages of a loop share a read of display names, without the admin API | It had 2.5%, and a goroutine per page and talker |
| 5. A certificate's signature is verified once per process | By the profile, 4% of a connection, all of it on the loops that carry audio |
| 6. A page's handshake with its own server has a queue of its own; a standby registers after 12 s | See "Reconnection" |
| Tried again: `runtime.goyield` against the preemption of the loops | 18.3 to 18.1 µs. Not kept |
| Not built: prefetching a page's objects | At most 8% by the profile. In a large ring the whole delivery is 2% of the time |
| Not built: the first pages on the server's own loop | About 8% by the profile, but admission follows the busiest loop, and Session 2 saw refusals with it |

### Runs

These ran on the machine of 32 EPYC cores, at 1% loss unless stated.

| Code | Workload, seed | vCPU wait, s | Missed, % | Violations | µs per listener-frame |
|---|---|---|---|---|---|
| 4f858a84 | `pages.json`, 4401 | 17 | 0.20 | 0 | 31.6 |
| Steps 1 to 3, 5 and 6 | The same | 4.5 | 0.046 | 1 | 24.7 |
| The same | The same with UDP handsets | 0.2 | 0.006 | 0 | 7.6 |
| The same | `target_small.json`, 4401. 99% had returned after 0.96 s | 2.2 | 0.93 | 0 | 30.2 |
| All steps, with a trace and `perf` | `pages.json`, 4402 | **62** | 6.4 | 51 | 23.4 |
| The same | `target_small.json`, 4402 | **624** | 11.7 | 14 | 43.5 |
| The same | `pages.json` at 2% loss, 4403 | **147** | Cut from the output | 7,783 | |
| Final (65fd8433) | `pages.json`; 4404, 4405, 4406 | 8.7, 1.7, 0.6 | 0.145, 0.079, 0.037 | 1, 0, 0 | 23.1, 22.6, 22.7 |
| The same | The same with UDP handsets, 4404 | 0.3 | 0 | 0 | 8.8 |
| The same | `pages.json` at 2% loss, 4407 | 0.7 | 0.078 | 1 | 21.8 |
| The same | `target_small.json`, 4408. 99% had returned after 1.05 s | 9.5 | 0.82 | 0 | 31.5 |

On three cores of the development host, 500 pages on three servers without faults cost 25.9 µs at 1% loss and 21.9 on clean links, and UDP handsets 11.1 and 9.5. That is 2.3 times, in one run each.
Two larger runs there were overloaded by other work: `target_small.json` missed 3.8%, and `pages.json` was invalid.

### Reconnection

A connection costs a server 6.5 ms on the development host: DTLS 16%, the two ends of the in-process handshake 14%, TLS 9%, the delegation 5%, and much of the rest is the runtime.
On the cluster, half of the returning pages listened after 1.9 s, but 4% needed 5 to 25 s. Those belonged to about 20 of the 72 gateways. I infer that their in-process handshakes
waited in the queue of the link, whose rate falls to 25 per second. They now have their own, of 500 per second. A standby needs no profile at once, so its registrar's handshake waits until the surge is over.
In three later runs on the cluster, 99% of the pages listened after 2.1 to 2.6 s instead of 16. UDP handsets needed 13 to 18 s, against 12 and 13 before; those runs had other changes too.

Removing the registrar's session was not built. Its refreshes are under 1% of a core per server (computed), and a standby's own registration keeps incidents arriving while the primary hangs.

### Stalling hosts

In the steady state of `target.json`, pages had 2.5 times the listener-side gaps of UDP handsets. That matches the share of bursts in which their gateway stalls for over 150 ms:
a standby's audio needs about 250 ms from the missing batch. A gateway now says in its pongs that it stalls repeatedly, and a page without a press then makes its standby the primary.
With 300 pages on five servers, one of which stalled for 7% of the time, the misses fell from 0.88 to 0.33% (35 and 13 pairs, one run each, the seconds before the verdict included).
A gateway with fewer than 100 WebSockets says nothing, mainly so that a loaded test host does not move the pages of the browser tests.

### A second alarm

A gateway that had not been told of a page's alarm asked the controller to raise one for a resumed emergency press. The emulated page omitted an acknowledged alarm; the real one
does so only after its user dismisses it. A press that continues a burst now raises none. Test: `TestEmergencyBurstThatChangesGatewaysRaisesNoSecondAlarm`.

## Session 2: the fan-out server

### Problem and roofline

`pages.json` missed 11 to 57% of its pairs, at 40 to 78 µs per listener-frame. In a profile of a third of it, the TLS writes were 14% of the servers' time,
about 24 µs each on the loaded host. One write per 3.5 frames is thus 7 µs per listener-frame there, and a UDP handset cost 9.6 in all.
The rest was the handsets: two per page, each with sessions to six servers, a buffer, a player, a repair timer and a flush timer.

### Design

A page's handset subscribes only at its own server, as a *local subscriber* (`forwarder/local.go`). The forwarder authorizes it like any other, so removal
stamps and revocation needed no new code. The stream subscribes to the replicas as a fan-out server does, orders the frames with one player, and hands each batch
with its list of listeners to the pages' loop (`media/feed`). A stream with only standbys takes only the starts of bursts.

| Option | Why not |
|---|---|
| No handset at all: presses, receipts and uploads in the gateway | It would repeat 3,100 lines of `recordingclient`. Those messages are about three per page and second |
| A standby without any subscription | A primary that hangs during a silence would cost up to 4 s of audio, or pings every 500 ms |
| Encode a batch once for all pages | Each page has its own expiry. Encoding is under 2% of the time |
| The talker keeps sessions to the replicas | Handshakes at each press, or six sessions per page. Through its server, a replica's crash delays frames to 120 ms (60 seeds) |

A local talker has no second parent, so its server also passes the frames on while its own replica is stopping, cold or isolated. Without that, a stopping replica cost 4.3 s.

### Steps

Shares are of the servers' time in profiles of 1,000 pages on three servers. That host had 12 to 20% steal time, and most runs on it were invalid.

| Step | Gain |
|---|---|
| 1. Local subscribers | Server datagrams per listener-frame fell from 0.39 to 0.14 |
| 2. One call per batch; the handset advances only if a timer was armed | 31.8 to 27.9 µs, one local run each |
| 3. Frames, pings and receipts go from the link to the loop, without a goroutine | Readers fell from 11% to 1%, and the scheduler from 13% to 8% |
| 4. Datagrams to the own server stay in memory | About 3%. They also hid a congested link from admission, as timely samples |
| 5. The first 1,000 connections run on the server's own loop | The further loops' wake-ups, 5%, and four waits of up to 4 ms per frame. Kept only for one core; others have a loop per 1,000 |
| 6. A page's frames live 485 ms instead of 470 | About 7 ms on a detour between sites. I first computed 35 ms, by subtracting the listener's link twice |
| 7. A page returns to a faster gateway after a failover | Not isolated |
| 8. Batches of three behind a link above 25 ms | Missed bursts 0.15 to 0.03%, for 2 to 10% more CPU time |

`pages.json` on a quiet machine with 32 cores. From step 3 on, pages use the [datagram link](page-link.md). No valid run of it had a violation but the first, which had 30.

| Steps | Links, seed | vCPU wait, s | Missed, % | µs per listener-frame |
|---|---|---|---|---|
| 1, 2 | 1% loss, 11 | 7.4 | 1.9 | 31.5 |
| 1, 2 | Clean, 11 | 0.4 | 0.077 | 24.3 |
| 1 to 4 | 1% loss, 11 | 0.5 | 0.42 | 28.9 |
| 1 to 4 | Clean, 11 | 0.2 | 0.17 | 22.4 |
| UDP handsets, on both commits | 1% loss, 11 | 0.1, 0.1 | 0, 0.003 | 7.0, 7.7 |
| 1 to 7 | 1% loss; 20, 21, 22 | 0.8, 5.4, 1.6 | 0.15, **10.3**, 0.15 | 24.9, 26.3, 25.4 |
| 1 to 8 | The same | 2.5, 1.3, 2.2 | 0.017, **10.8**, 0.041 | 27.2, 29.0, 26.0 |
| 1 to 8, dialing any free site | 1% loss; 21, 23, 24 | 14, 0.9, 6.5 | **0.33**, 0.061, **2.0** (admitted: 0.11, 0.061, 0.062) | 28.3, 26.3, 28.5 |
| The same | Clean, 23; then UDP handsets | 6.5 in all | 0.018; 0.003 | 25.4; 7.1 |
| The same | 1% loss, 23: UDP handsets; then pages on one core per server, without faults | 4.1 in all | 0.006; **25** (admitted: 0.017) | 8.4; 22.1 |
| The same, `target_small.json` | 23 | 1.7 | **0.95**, and a violation. 99% had returned after 2.1 s | 30.8 |
| Without step 5 (final) | 1% loss, 21 | 1.1 | 0.040 | 26.6 |

Seeds 23 and 24 of the final code were invalid: the vCPUs waited 920 and 785 s, and 89 and 91% were missed.
The two rows of seeds 20 to 22 had a lifetime of 505 ms, and dialed the origin's site first.

### Refusals after a fault

Seed 21 refused 72 and 90 presses after the crash, and one server had 100 MB more than in the other runs. A page then replaced a lost gateway in its origin's site if it could, and
step 7 made that its primary. I infer that one server got most of a site's pages. That preference was removed.
Two of three runs then still refused 5 and 19 presses, 4 s after the drain, when the pages' handshakes peak. No run before step 5 had refused any, so servers with several cores
have their separate loop again. Seed 21 then refused none, which is one run. No server's load was traced.

### Where the time is

After step 5, on clean links: the pages' acknowledgements and other input 17%, sealing and sending 17%, the runtime's scheduler 12%, handing batches to pages 10%,
the node's own datagrams 9%, the pages' control messages 10%. The seconds after a drain or a crash cost half as much again, for the handshakes.

### Where a page connects

A model of the workloads' groups gives the servers that a batch must reach, per listener:

| Servers | One group per page: anywhere; on a replica | Two groups per page |
|---|---|---|
| 9 | 0.33; 0.17 | 0.21; 0.19 |
| 24 | 0.46; 0.19 | 0.36; 0.29 |
| 96 | 0.67; 0.33 | 0.63; 0.50 |

So pages move only in rings of more than 16 servers. The gateway says "busy" and lists the parents first, which cached pages understand. With 400 pages on 18 servers,
the subscriptions fell from 2,068 to 1,450 within a minute, of which 800 are the pages' own, and no burst was missed.

### Upgrade

300 emulated pages of dcdc0b6 talked for 55 s while four of six servers were upgraded, and lost none of 1.1 million frames. A gateway of dcdc0b6 now gets a datagram per page from new servers.

## Session 1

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
