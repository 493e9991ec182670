# Keeping the promises in a browser

## Problem

A page cannot send UDP, so a server runs its handset. That server is then a single point of failure for
the page, and the WebSocket adds a queue of unbounded delay behind the handset's lease and expiry checks.

## Options

| Option | Result |
|---|---|
| WebRTC audio track | Not built. The browser's jitter buffer decides when a frame plays, so the page cannot enforce frame expiry |
| One WebSocket, reconnect on failure | Measured below (`CONNECTION_COUNT = 1`) |
| Two WebSockets, listen on both, talk on one | Chosen |

The failed server is the controller and the primary gateway of both talker and listener. Chromium, five
server processes, 15 ms between sites, a shared machine with load averages of 16 to 45. The two variants
were run one after the other, not alternately. Figures are milliseconds of audio lost / of silence.

| Fault | One connection | Two connections |
|---|---|---|
| SIGKILL | 140/420, 80/340, 140/410 | 100/380, 100/380, 60/350, 80/350, 60/330, 80/350 |
| SIGSTOP | 760/920, 580/760, 780/940 | 10/270, 0/240, 40/270, 60/330, 20/290, 40/310 |

A kill closes the socket, so reconnecting is nearly as good on loopback. A silent failure costs a lone
connection up to one idle ping interval (1 s) before it even dials, which leaves no room for a TLS
handshake on a mobile network. With two, a listener needs no detection. The cost is twice the downlink
and twice the subscriptions. The remaining gap is the talker's: its new gateway needs a grant, and so
waits for the election, which a native talker does not.

## Decisions that follow

- **The page numbers its presses.** If the gateway did, it could fail before reporting the number.
- **Only the page releases.** A gateway that released on pre-emption would let the next hold start while
  a page with a stalled downlink still has its microphone open. A closed socket does not release either,
  because the press may have moved. A crashed tab therefore keeps the floor for one lease.
- **Deadlines are absolute**, on the gateway's clock, and converted with bounds from pings. Removing the
  page's expiry check makes the Chromium test play a superseded token. Removing its lease check leaves
  the microphone open during the next hold.
- **Scan depends only on the bursts in progress.** With "the first burst keeps the speaker", two gateways
  could choose different groups.

## Mistakes

- The first version replaced a silent gateway only after closing it, at 3 s. The one-connection
  experiment lost the floor in 3 of 3 SIGSTOP runs, and two gateways in a failed site would have done the
  same. It now dials as soon as a gateway is unresponsive.
- It adopted the selection from whichever gateway reported last. A standby with an outdated profile could
  then move the user out of an incident. Only the primary's report counts now. Found by reading.
- A press cancelled while offline waited indefinitely to be sent and released, so an emergency could have
  been raised minutes later. An unanswered release now ends after 1.9 s. Found by reading.
- With Chromium and five servers on two contended cores, the drain test had 200 ms of silence, exactly
  its limit. Six unconfined runs had none, which points to CPU starvation; that run's gaps were not traced.

## Session 2: console and failover times of an earlier commit

These figures were in `docs/browser.md`. They were not measured again.

`npm run time:console` times each action five times, from the click to the visible result, with 40,000
handsets, 6,000 groups and 100 tiles. These ranges cover two such runs with three server processes,
256 ranges and 15 ms between sites, on a 32-core AMD EPYC machine with a load average of about 30, as of commit `40bf280`.

| Action | Time |
|---|---|
| Load the page and join 100 groups | 255 to 630 ms |
| Select a group of up to 2,000 and list its members | 101 to 201 ms |
| List or search groups, handsets or tags | 174 to 703 ms |
| Add or remove a tile | 154 to 265 ms |
| Open an incident for a group of 2,000 | 336 to 512 ms |
| Open an incident for a tag of 400 | 548 to 985 ms |
| Close an incident | 259 to 530 ms |

In this measurement one server is the group's controller and both pages' primary gateway, and it fails
during a burst. The ranges cover three runs of `npm run test:browser` with Chromium 156 and five server
processes, 15 ms apart between sites, on the same machine with a load average of about 30, as of commit `40bf280`.

| Fault | Audio lost | Silence within the burst |
|---|---|---|
| SIGKILL, SIGTERM and restart, or `ringtalk drain` | 0 | 0 |
| SIGSTOP for 4 s | 0 | 0 to 70 ms |

From the talker's capture to the listener's audio output took 121 to 176 ms, including an 80 ms jitter buffer.
