# Audit before the second release

A model that wrote none of the product compared the promises with the rules of `test/audit`, and ran it and fresh seeds.

## Gaps in the rules

| Gap | Now |
|---|---|
| Any failure postponed the deadlines of alarms and of notices until its end. After the loss of a site, neither was checked | Only a lost majority does |
| A failure also postponed a removal | Only a lost majority postpones a revocation, and nothing a removal |
| A sender could claim too much, but never too little | It must learn that its alarm was shown |
| The driver's relays downloaded nothing, so a frame that one missed was a false violation of `replay` | They download |

Leadership under overload, the labelling of replays and alarms that nobody acknowledges have scenario or browser tests only.

## Findings

| Found by | Fault | Outcome |
|---|---|---|
| Seeds 51000959 (P3), 51003459 (P2), and four of P4 | Until its first clock echo, a session's least round trip includes every retransmission of its initiation: seconds, after a server's outage. A renewal, poll or Subscribe of that moment was repeated only after so long | The typical round trip exceeds that of the last initiation by at most 200 ms. A limit on floor requests alone left the P4 seeds. Limiting the least round trip too made exchanges repeat too early on slow paths |
| Separate machines: a hold ended 0.2 ms before its stated lease | An event waits for the next `Advance`, and its lease did not count that time, nor a stall within it | It is subtracted. A tolerance in the audit would have hidden the fault |
| Local audit | A cut-off server returned its 336 frames of a burst of 594 that was confirmed as stored | Fixed in the recordings |
| Seeds 51007720 and 51027244 (P7) | A listener never fetched a burst that was uploaded late | Fixed in the recordings |
| Seed 12, on a branch | The simulator missed a lost majority: only the isolated leader knew that a joint configuration had ended | It also judges the voters that the healthy replicas know |
| Seed 51051349 (P2) | A proposal that was applied together with a restore revived the timer of a replaced arbiter, which then expired live holds by its stale times | A restore ends the epoch. The first two regression tests were wrong: one failed with the fix, one passed without it. The followers must acknowledge both entries at once |
| Seeds 51053307, 51075134, 51077588 | The checker expected a revoked talker to hear of the maximum burst, missed a joint configuration with a half of two voters, and allowed no lease for the handoff after a wipe | Corrected; seeds 1 to 300 keep their share of enforced frames |
| Seed 51123538 (P7) | The repair pass for a wiped partner's restart ran before a pending commit, which then kept one copy | A commit within 15 s of that restart schedules another pass |
| Seed 51128200 (P7) | A slow join omitted a burst dated by a clock that was 1 h behind | A burst that follows a recent one is recent. Listing every burst of unknown age would report a group's whole history |
| Upgrade, with the stricter deadlines | The list of who heard a burst of a closed incident omits handsets whose reports e83e423 stored, and says that it may | Asked singly, none is missing |
| The same | A handset of this release restarted among old servers, and `heard` said `offline` for two bursts that it had played. e83e423 does not store that a count is a lower bound; that this server was an old one is inferred | Counted, not required, in an upgrade |

## Open failures

From seeds 51000000 to 51128200, each run on the main branch of its time. A seed reproduces a failure only near that commit.

| Seeds | Failure |
|---|---|
| 41000961 | P3: a join in a dead zone retries only its latest entry server, and finds another up to 4 s later. Retrying three entries fixed it, but `busy_stalls` then missed more bursts in five of ten seeds and fewer in none (mean 19.5% to 20.0%) |
| 51000723, 51100397 | P3: both parents of a listener fail together. It takes that for a stall of its link for 2 s. That wait is what keeps stalls from causing failovers |
| 51088277 | P3: a listener that is cut off from the talker's replica loses 1.26 s |
| 51093708 | P2: a leader with a lossy, slow link alternates between up and down for 1.7 s, and a press gets `no_quorum` |
| Like 51128200 | P7: a slow join omits a burst that a wrong wall clock dated too early, if no replica remembers the hold and no recent burst precedes it |
| 51062761 | P4: the last frame of a burst waits 300 ms for its end marker |
| 41000352, 51024947 | P4, misattributed: a `cut_access` whose effect begins during a planned change; see [test-harness.md](test-harness.md) |
| 51110727, 51114536 | P6, false: an alarm that one dispatcher acknowledged is not sent to a console that returns, because a clock step of 1 h makes it older than the backlog. Both pass with a longer backlog |
| 51125717 | Progress, false: a range loses its majority just after the scenario's operator found it available, and the operator does not ask again |
| 51117379 | P5, probably false: a full disk in a joint configuration, one half of which seems to have two voters |
| 52015217, at dae2adf | P2: a `queue_full` that nothing in the history permits. Not traced |
| 52000831, 52001484, 52010117, 52011058, 52012419, at dae2adf | P3 or P4, not traced |
| About 20 others | P3 or P4, not traced |

## Separate machines

Nine servers of 2 cores in three sites, 30 ms apart, and a driver 40 ms from them. Two overlays shared the hosts: 60 groups and an incident of 160,
and 25 groups and an incident of 104 with a drain always in progress. In 420 s: power loss on a host, a site and all; a pause; site, one-way and three-way partitions;
slow disks in a site and everywhere; packet loss; a join; three restarts; a destroyed host that returns empty; and a destroyed site.

| Commit | Frames played | Alarms | Stored bursts | Result |
|---|---|---|---|---|
| 9a9d6da | 6.5 million | 486 | 7,716 | The overstated lease, and the driver's relays |
| 59330b6 | 6.5 million | 489 | 7,812 | No violation. Frames were lost only without a majority, up to 3.0 s per listener |

## Flaky tests

| Test | Cause |
|---|---|
| Two SIP tests | A ringtalk datagram, apparently for a former handset's ephemeral port, reached a caller's socket. The callers' ports are now reserved |
| A client test with `-race` | A name lookup outlasted its test, and read a hook that the test restored |
| Three browser tests | The page missed a sign-in link before its first paint; a helper required a stored burst to have been live too; a list raced with the receipt of a replay |

On two cores that other processes also used, up to 12 browser tests failed in a run, mostly on lost audio.

## Overload

Three servers on one core of a busy host, 900 groups, 2,800 handsets that connect at once, at 17533e7. In the first 20 s: 25 `no_quorum`,
49 listeners with lost audio, one alarm after 4.5 s, and three listeners with a frame after 400 ms. In the other 1,703 presses: no violation.

## Session 4: reproductions, the upgrade and a new installation

A model that had written none of the product ran these on a shared host with a load average of 70 to 230.

### Reproductions of earlier bugs

Of the 95 scripted reproductions of earlier sessions, 90 passed at b532a367. At 337f9183 all 93 passed that ran: the repaired scripts and one new variant, without K53, K55 and K95.

| Case | Result | Verdict |
|---|---|---|
| K53, 2,700 handsets connect to one core | 5 listeners lost over 200 ms, and 2 at 8f6646e3 | The known issue surge-2 |
| K55, all servers restart | 10 violations of P3 and 28 `no_quorum`; 6 and 27 at 8f6646e3 | The known issue K55 |
| K95, 800 presses per second during additions and drains | Two invalid runs, in which the generator fell behind. A valid run at e217962a had 20 gaps above 200 ms, of up to 308 ms; dcdc0b6, just before it, had 3 of up to 221 ms. Neither refused a press for load or missed a burst | Undecided. The simulation of that workload has no violation, which points to the host. One run each cannot show whether the difference is real |
| clients-4, an alarm that cannot be saved | The script failed, because the state directory now exists from the start | Outdated. It passes once it removes that directory |
| upgrade-2, a rollback of two of three servers | The script mixes in e83e423, which is now refused | Outdated. With dcdc0b6 it passes, also without moving the recordings away |

### The upgrade

`test/upgrade/run.sh` had Go handsets of both releases, but no page, SIP call or crash. It now kills an upgraded server, and then an old one
that returns with the new release. Meanwhile two pages of dcdc0b6 in Chromium, and baresip on a gateway of dcdc0b6, talk in turn. After the upgrade a third page
starts from its cache, still as dcdc0b6, and talks. It then stores an alarm and speech in a dead zone, and the new page sends both. At last the new gateway takes over the old one's files.

| Commit | Frames of Go handsets | Lost | Longest gap in the upgrade; after a server's crash | Bursts of pages and the phone | Their lost frames |
|---|---|---|---|---|---|
| 8f6646e3 | 1,105,599 | 0 | 87; 131 ms | 66 | 0 at the pages; the phone was not checked |
| e217962a | 1,103,201 | 0 | 66; 140 ms | 66 | 0 |

Neither run had a violation, and `test/releases` opened the data, backups and handset files of all four releases at both commits.
Two earlier runs failed through the test's own faults, and lost no frame of a Go handset:

- baresip stopped after 40 s, when nobody read its standard error.
- The audit reported the pages' group as one that it had never created.
- The audit's dispatchers acknowledged the page's alarm, so that the list of open alarms lacked it.

The first passing run could not have failed for the phone: G.711 decodes silence to 2, not 0, so every frame counted as audible. Its perfect result prompted that check.

### A new installation

From a new clone, `go run ./cmd/ringtalk dev`, `go install` and `examples/talk` worked as documented. The example also built in another module, offline, with the
repository's `go.sum`. The Debian package was installed on four overlay roots with a network namespace each: three servers and a workstation. They followed
`docs/operations.md` through `init`, `status`, a reinstallation with a restart, `backup`, `renew-server`, `enroll-server` and a purge. A radio on ALSA's null device played a burst of another.

| Finding | Outcome |
|---|---|
| The radio's documented `enroll` failed with an untrusted certificate, and the error named no remedy | The page passes `--tls-ca`, and the command names that flag |
| The example writes a private key into the checkout, and Git offered to add it | Git ignores `*.credentials` and `overlay/` |
| For about 2 s after the first `/readyz` of a new overlay, `status` lists each server's own fallback group as without a majority | Unchanged; it clears by itself |

systemd was not started. The units passed `systemd-analyze verify` and were enabled, and their commands ran as their users, without their sandboxes.

### Left open

- **K65.** See [its file](bugs/bug-K65-index-of-deleted-groups.md).
- **seeds-1.** Four scenarios now check 15 seeds, and [others still depend on their seed](bugs/bug-seeds-1-scenarios-that-pass-by-seed.md).
- **K25** needed no work: [heard-receipts.md](heard-receipts.md) shows that no exact count exists, and a metric bounds the excess.
- **Voice messages of SIP callers, Mumble apps and radios** are a missing feature. Their tests show that waiting speech is sent later, or that its loss has a tone or a text.

## Session 4: seeds

All runs used `--stub-cryptography`. Each failure was traced with a temporary build that logs one handset's messages, its link's losses, or each range's voters.

| Seeds | Kind | Commit | Count | Failed |
|---|---|---|---|---|
| From 512,000,000 | Private calls | 4748f21e | 3,000 | 4 |
| The same | | After the fixes below | 3,000 | 1 |
| From 1,012,000,000 | Links | 4748f21e | 3,000 | 3: two delay steps and one site link |
| From 2,012,000,000 | Overload | 4748f21e | 24 | 0 |
| From 4,012,000,000 | Outage | 4748f21e | 3,000 | 0 |
| From 7,012,000,000 | Fallback | 4748f21e | 3,000 | 2 |
| The same | | After the fixes below | 3,000 | 0 |
| From 12,000,000 | Ordinary | eca6324d | 50,000 | 7 |

The first 600 seeds of each higher range all passed, so a few hundred would have found none of their failures. Seeds 11311130 and 11311316, which failed earlier, pass; why was not traced.

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 7012001643 | P7: `heard` counted 14 of 16 played frames | A departure's range of tokens 1 to 4 overlapped the range of the live burst 4. A batch from a second parent split another range for 4 off it. [seeds-16](bugs/bug-seeds-16-second-range-of-a-live-burst.md) covered only a departure of one token | Fixed: the batches of a live burst stay in its range |
| 512001096, 512001222, 512001706 | P3, false: the callee "does not exist" | Simulated handsets are not enrolled, and each call began before the outbox had created the callee's record | The scenario waits for the records |
| 7012002690 | False `needless_fallback` | The history had "in fallback", repeated, and the return in one microsecond. The checker took them for a change and its reversal | Only changes are recorded |
| 7000011078 | P7: six listeners never fetched a stored burst | The site's only server returned with an old disk that lacked the grant, and no listener had a frame. A refresh names only the log's tokens. The notice comes with the next grant, or when the handset leaves the group, which simulated handsets never do. A restore has the same effect on a listener that was offline | seeds-18 |
| 512002070 | P6: an alarm after 1.18 s | Two of three servers were down, and the console's link lost 11 consecutive datagrams of the third | alarm-2 |
| 12022278 | P2: the floor was idle for 8.07 s, of 8 s allowed | The holder crashed, and the next requester's downlink failed about 1 s before its turn. Its polls still arrived, so it got offers for over 1 s and then a whole lease | seeds-20 |
| 11330490 | P3: `lease_expired` | One voter was cut off during a handoff, and the leader lost its link to the new voter. After 1.2 s the departing voter took over and completed the handoff, which left no majority. The checker requires 1.5 s of the last lease without one, and saw 1.46 s | seeds-19 |
| 7000011377 | Fallback after 5.9 s | A server denied the cut just before it noticed it. The handset closed that session before a second answer, and the denial lasted its 3.5 s | fallback-6 |
| 1012000990 | P4: a gap of 245 ms | For one round trip, the talker's new session with a restarted server made its frames 174 ms too old. Those copies arrived first, and a listener on a slow link dropped them | handshake-2 |
| 1012001380 | P3: 12 frames lost | The talker's link became slower just after a handshake, and that session's frames were still 130 ms too old 10 s later. Each correct copy through another server delayed playout until the next frames had expired | handshake-2 |
| 12009373, 12015413 | P3: frames at 405 and 421 ms | A handshake on a degraded link, the listener's and the talker's server's, made frames 40 and 36 ms too young | handshake-1 |
| 1012001301 | P3: 1.4 s lost | The listener was cut off from its parent, and its link lost nine consecutive datagrams of the others | repair-1 |
| `busy_stalls`, 9900008 | P3: 16 frames lost | Nothing that the parent sent for 0.3 s arrived: four batches and the answers to five requests, about 16 datagrams | repair-1 |
| 12000067 | P4: a gap of 239 ms | The listener had been cut off from its primary parent for 3 s, and found out in a burst during an addition | seeds-12 |
| 12027862 | P4: a burst of 12 frames missed | All of a removed member's servers were draining when it was added again. They only redirected its registration, and it had one, and so its profile, 8 s later | seeds-21 |
| 12039370 | P4: 15 frames lost | A new listener's route had two draining replicas, which sent it only what they accepted from the talker. The talker used two other servers, one just restarted. The reply that probably had the new route was lost. Why no notice came earlier was not traced | seeds-22 |
| 12038990 | P3: 1.72 s lost | Both servers of a silent listener's subscription restarted while the third was down. Its link then lost six consecutive datagrams, two of them outside any session, presumably the requests to subscribe again | K98 |

Not built: for seeds-18, a refresh could call every token of earlier generations ended. Every listener would then query every group at once after a restore.
For fallback-6, a denial could end with its session. Both were found after the commit for the measurements was fixed, and neither loses data.

Open: seeds-19 to seeds-22, fallback-6 and handshake-2 have only their seeds as tests, which a change of timing can make pass.
