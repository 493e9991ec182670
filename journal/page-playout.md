# The page's playout

Sessions 3 and 4.

## Open

- **Pages miss three of the conversation's four targets**: press to ear, release to grant and emergency to grant. "Session 4" has the reasons.
- **Nobody has listened to the result.** A burst's first frames are up to a third longer, and its last five or so a third shorter.
- **The spread belongs to the page, not to a talker.** One talker on a lossy link lengthens the delay of the others for 10 s or more.
- **A gateway of `dcdc0b6` does not declare a burst's end to the audio thread**, so on a local network its last frame follows a pause.
- **The two jitter buffers share no test vectors.** Chromium and the emulation were compared by their figures.
- **The headset button has run only with MPRIS on Linux.** A phone may suspend a silent page, since its media element plays only during a press.
  A Bluetooth headset in its call profile may send "hang up" instead of "pause".

## Session 4: the waits

A temporary trace timed each step with 400 pages on six servers and the links of `conversation.json`. These are medians in ms, before the changes.

| From the press | Gateway | Controller | Commit | Gateway | Grant | Frame 0 arrives | Frame 1 arrives, and frame 0 plays |
|---|---|---|---|---|---|---|---|
| | 46 | 59 | 86 | 101 | 140 | 235 | 290 |

| From the release | The end reaches the last page | Its last sample | Its gateway | Controller | Grant |
|---|---|---|---|---|---|
| | 113 | 185 | 239 | 256 | 316 |

A quarter of the turnovers took 380 to 640 ms, and at 1% loss most did. The next talker waits for the slowest listener, so one unlucky page suffices.

| Cause | Change | Gain |
|---|---|---|
| One copy to the standby, at any time, left the burst unsealed | The page seals unless another path has had a frame within 1.1 s | Together with the next two: the 80th percentile from 410 to 327 ms |
| A standby that had listened briefly got no confirmation | The page confirms to every gateway that has sent frames within 1 s | |
| A lost end or confirmation cost 120 ms | Both are sent in copies | |
| A gateway near its capacity omitted its pages' reports | It always passes them on | With 700 pages on three busy servers, the median from 516 to 386 ms |
| Frame 1 came with a batch of three | Pages ramp up to a load of 0.3, except in groups with fan-out servers | Press to ear from 290 to 265 ms |

That workload, with seeds 5131 to 5133, alternately on three cores of a busy host. No run had a miss or a violation. An emergency has at most a few samples per run.

| Version | Playout | Press to ear | Release to grant (p95) | Emergency | Server packets per listener-frame |
|---|---|---|---|---|---|
| b532a367 | 190 to 192 | 264 to 284 | 304 to 305 (488 to 579) | 424, 438 | 1.42 to 1.51 |
| After | 189 to 190 | 249 to 256 | 301 to 304 (427 to 529) | 408 to 436 | 1.57 to 1.68 |

In `pages.json`, release to grant fell from 508 to 398 ms; [browser-gateway.md](browser-gateway.md#runs) has the runs. A fifth of its turnovers still wait for the expiry.
The ordinary turnover is unchanged: the page plays its last frames in 70 ms, and its messages wait for slots. Press to ear cannot reach 210 ms, since frame 0 arrives after 235.

## Problem

The failover tests failed at random, with a similarity of 0.62 or with 220 to 700 ms of silence although every frame had arrived.
I first suspected the test, which assumes a constant offset within 1.3 s. A trace of each frame's arrival showed that the test was right.

On a local network the mixer started 80 ms after a burst's first frame, and took that for the burst's delay. But the first frame travels alone, and was
about 20 ms old. The oldest frame of a later batch was 75 to 100 ms old, so the reserve was 0 to 25 ms. An underrun then refilled 80 ms, which the mixer
compressed away until the next underrun. One of 16 traced bursts had nine pauses of 70 to 80 ms, and a similarity of 0.66.

On remote links it had the opposite fault. It scheduled each frame on arrival, so it could not hold one for its successor, and started at an age of 200 ms
to keep gaps short. One late frame raised that to 270 ms for a minute.

## Design

A frame's start is decided when it is due. The target is the age of the burst's fastest frames, plus the spread that covers 99% of the link's frames,
plus a reserve. A pause ends when the late frame arrives. As in [the Go player](playout.md), a young frame waits for its successor, which keeps every gap below 200 ms.

The rows replay the arrivals of 500 emulated pages: 650,000 frames on the links of `conversation.json`, and 710,000 on those of `pages.json`.
Each cell has the delay's p50 / p95 in ms, then per minute the pauses of any length, and the gaps above 100 ms.

| Least spread, its step, reserve (ms) | `conversation.json` | `pages.json` |
|---|---|---|
| 70, 10, 35 (landed first) | 209 / 226; 3.4, 0.01 | 231 / 263; 4.5, 0.16 |
| 50, 10, 35 | 197 / 219; 4.3, 0.01 | 225 / 260; 4.9, 0.26 |
| 50, 10, 25 | 187 / 210; 6.1, 0.01 | 215 / 251; 6.1, 0.48 |
| 50, 3, 25 | 183 / 196; 7.4, 0.02 | 208 / 225; 8.0, 0.74 |
| 50, 3, 15 | 171 / 183; 49, 0.06 | 193 / 211; 28, 1.36 |
| 50, 3, 5, and no frame waits for its successor | 160 / 173; 37, 0.76 | 184 / 202; 24, 1.93, and one above 200 ms |

**50, 10 and 30** was chosen. The large step learns a stall at once, which the busy hosts of the browser tests need.
On recorded speech from `codec2-examples`, a scaled frame changes by 4.7 to 5.7 ms on average, and by 6.5 to 7.4 ms if any period is accepted. The emulation uses 5 and 7.

## Measurements

`conversation.json` with `page_fraction` 1 on a quiet 32-core machine, seeds 4401 to 4403, alternately; medians in ms. No run had a violation.
The second row also has the controller's earlier commit, and changes to the gateway. It precedes the declined grants and the tail's 7 ms, which have had no quiet run.

| Version | vCPU wait, s | Playout (p95) | Press to ear (p95) | Release to grant (p95) | Emergency | Pauses above 100 ms per minute | Missed, % |
|---|---|---|---|---|---|---|---|
| `4f858a84` | 0.9, 0.5, 1.1 | 199 to 200 (270) | 336 to 338 (368) | 421 to 423 (570 to 579) | 538 to 543 | 1.18 to 1.27 | 0.003, 0, 0 |
| `17326a92` | 2.1, 1.1, 0.2 | 192 (215) | 293 to 295 (326) | 318 to 321 (578 to 612) | 475 to 480 | 0.02 to 0.04 | **0.07, 0.21**, 0 |
| Target | | 200 | 210 | 300 | 420 | 1 | |

Each step has one run with a quarter of that workload, on three cores of a busy host. Release to grant was 357 ms with the first jitter buffer, 321 with the smaller
reserve and the earlier commit, and 316 with the tail. That last run had three presses refused for load.

`npm run time:conversation` has two Chromium pages on the same links, and 15 rounds per run. The host was busy. The last two columns include the 20 ms that a frame takes to capture. The first pair of runs overlapped with other tests on its cores.

| Version | Playout | Press to ear | Release to the next talker's first frame |
|---|---|---|---|
| `4f858a84` | 187, 222, 238 | 338, 334, 336 | 359, 414, 415 |
| Before the earlier commit and the tail | 194 | 287 | 358 |
| `26a7f743` | 201, 193 | 285, 278 | 286, 291 |

## Where the time is

- **Press to grant is 145 ms, against a UDP handset's 114.** The gateway is a further hop to the controller, and the page waits for a slot of 10 ms.
- **The first frame arrives after 96 ms, and plays after 148.** With pages, the servers' load exceeds the 8% up to which a burst starts with single frames,
  so its successor comes with a batch of three. Single frames would save about 20 ms (calculated), at a cost that pages can least afford.
  Playing the first frame at once would improve the figure by 50 ms, but only put a pause behind it.
- **The last listener confirms 194 ms after the release, and the grant follows after 124 more.** Pages already had the [confirmed end](confirmed-end.md).

| Not built | Why |
|---|---|
| The page promises the time of its last sample in advance | It saves about 18 ms of jitter and slots. The audio thread must then cut the frame at that time, and a margin for its bursts of 10 ms or more uses up most of the gain |
| It confirms when the last frame starts, as a Go handset does | The page would still render 15 ms of a superseded burst |

**The benchmark found a bug.** Two of three runs missed 0.07 and 0.21% without a lost frame. An emergency had pre-empted a grant that had not reached its page, which
was refused, where a Go handset returns to the queue. The gateway cannot decline such a grant, because the page may have it from another gateway. The page now declines it.

## A hidden tab and the headset button

A hidden tab already played, and a frozen one was already reported as suspended, but the tests only imitated both: Playwright keeps every page visible.
`hidden_tab.test.ts` hides and freezes a real tab through Puppeteer, with Chromium's throttling on.

The Media Session API has no release, so one click presses and the next releases. If the page's media played all the time, every click would be "pause", which a
headset also sends when it is taken off. It therefore plays only during a press, and only "play" starts one. The setting is off by default, because a car may send "play" by itself.

## The browser suite

Its limit of three workers had no recorded reason. The files take 1,900 s together, and the longest 123 s, mostly in the product's own timeouts, so no wait was shortened.
It now has one worker per three cores, at most eight, and starts the long files first.
On 14 cores at a load average of up to 250, 177 tests passed and none failed before the run was ended at 330 s, with all 45 files started.

| Runs of the tests that had failed | Result |
|---|---|
| The three whole files, 12 times, at a load average of about 100 | All passed. Silence was at most 90 ms, and the similarity at least 0.88 |
| Their six audio tests on three cores with two busy loops, 10 times | 8 passed, with at most 140 ms. In one, a talker reported that it was not live. In the last, **five tests failed**, four with 3 to 7 s of lost frames |

The last run began with a whole CI run on the same cores. Neither failure was traced; both look like K120.
