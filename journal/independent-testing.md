# Independent testing of the fixes for lost data and wrong answers

## Session 3

Real processes and Chromium at 4f858a84, and at a764cce6 where the table says so. Each test ran once, on three cores of a machine with a load of up to 130.

### Open

- A page of dcdc0b6 that stays open through the upgrade does not hear a broadcast group or its fallback group. It says "A dispatcher
  opened an incident" when a profile sets its home group, and offers the new version only after a reload.
- `ringtalk fallback add` against a server of dcdc0b6 says only "404 Not Found".
- An order in a fallback group always has `IsPartial`, because the group has no member list. The page now says so; Go's comment blames silent servers.
- A radio's speech from the first 3 s of a cut stays queued for its own group, and went out live after the healing, 30 s later.
- A console whose only group is a broadcast group selects nothing, so Order does nothing until its tile is selected.
- Each order keeps a notice until it is dismissed; five took over a third of a desktop console's height.
- K24's test searches seeds 1 to 4 at 9,000 packets/s, but only seed 1 was shown to isolate the bug (table below).
- With five browser files in parallel, "Release and press during a stall" once left its recording incomplete for 20 s. The cause is unknown; it passed alone.
- Untried: a SIP caller in fallback beyond its own tests, Firefox, and pages under load from thousands of others.

### Fixed

- A revoked radio pressed every 2 s and logged `no_quorum`, and its pipe never exited. The first version of the test queued its speech behind
  a holder, where the old code made no further press either, so half of it could not fail.
- If an order's first frame preceded the profile that lists its group, a Go handset awaited no read-back. Each further frame now checks again.
- **Listen** on an alarm from a fallback group failed once the cut was over ("is reserved"). It now leads to the sender's groups.
- The page said "Some servers do not answer" of every order in a fallback group, called that group a broadcast group, and showed its internal name in most notices.

### Review of session 2's test changes

| Change | Finding | Action |
|---|---|---|
| Fixtures omit fallback groups | All but a few tests ran an overlay that `init` does not create | Now the default. Two SIP tests and nine browser files, which take a majority away, opt out |
| `lost_acknowledgement` excuses two erased disks | It also excused an erased site, and answers given after the erasure | It excuses only earlier answers, and only with a forced recovery |
| K24 at 9,000 packets/s | Refusals with restarts, with one server stopped, and without a fault: 2, 0, 0 for seed 1, and 6, 4, 0 for seed 2. At 12,000 neither seed has any | None. Seed 2 could keep the test failing after a fix |
| Every high-priority press of a random scenario is an order | Plain high priority was untested | Every second one is |
| Three browser tests lack WebRTC | They read or drop single messages, which needs the WebSocket | None. Two closed WebRTC pages got the same answers from `heard` |

### Results

| Test | Result |
|---|---|
| `test/audit/local_run.sh` | 0 violations in 1.35 million played frames |
| `test/upgrade/run.sh` (near 023634b8) | 0 violations, and every later step passed |
| Two pages alternate, and a third listens, with 5% loss by nftables. The controller is killed, paused, isolated or restarted six times | 50 bursts, and all 2,977 frames arrived and were stored. No superseded or repeated frame. At least 217 ms between two microphones |
| The same at 15% (a764cce6), with four faults, dead zones and revoked holds | 29 bursts, no superseded or repeated frame, at least 228 ms. The four incomplete ones were listed as missed, and `heard` had their exact counts. 1,792 of 1,794 captured frames were stored; revoked talkers were told that an end is missing |
| A member is removed or revoked in mid-burst, while another page on its gateway listens | No frame after the commands returned, also with its gateway paused. With the gateway isolated, 0.9 s |
| Seven orders to a broadcast group: crashes during and at the release, a frozen page, a reload, a removal, a crash of all servers | Each count matched the frames that the pages received. While a server was down it said "at least". No acknowledgement was lost |
| A site of two servers is cut off by nftables, with two pages, a console and a radio | Fallback after 2.9 s. Speech, an alarm and an order worked, and all eight recordings were complete after the healing |
| Pages of dcdc0b6 talk through a rolling upgrade | 673 of 673 frames. An order in the mixed overlay said that it was ordinary speech |
| Reboots after a voter's suspension, with and without `marker_directory`; an old disk with a lagging voter; `recover` and the return of a lost server | As documented. The old disk granted nothing, and the returned server's removal of a member applied again |
| Profiles (a764cce6): four invalid ones, a receive-only emergency group, the removal of a locked home group | Clear errors, and Talk and Emergency always had a group |

## Session 2

Issue 36. Real processes and Chromium at 41965a8c, on three cores of a machine with a load of 15 to 40.

## Open after session 2

- heard-4: after 1 of 11 reloads of a page in mid-burst, `heard` said "was on another group and played 126 of 182" of a page that
  never left the group. By reading, `openLiveRange` gives a burst in progress at the join `other_group` unless `isResumed` is set.
- If any member has protocol version 3 during `recover`, no fork is recorded. The lost servers' later changes are then discarded
  without a conflict, and a removed member stays, even if those servers return upgraded (three variations). The command warns that
  removals are undone, but operations.md promises the replaced state without that condition. No test covers it.
- A revoked radio logs the rejected handshake once, then `no_quorum` every 2 s. As a pipe it had not exited 15 s after its input.
- The radio's log counts only the frames that were buffered at a refusal: 4 of an input of 100.
- A pipe without a voice threshold, key or command ignores its input and exits with 0, since it may be only a listener.
- A page of dcdc0b6 with its sound off counts as reached, and is `frames_lost`, until it is reloaded.
- `roster import` of 400,000 handsets ended with "no majority" after 146 s, with three servers and other clusters on three cores.
  All rows were stored, and the error said how to finish.
- Untried: K95 (the disk was full during its build), the radio under systemd and with TLS, talker-1, most of section 3's searches,
  SIP beyond the stored reproductions, wrong clocks, old disks, and a crash inside the commit of a prepared request.

## Fixed in session 2

- A pipe exited with 0 after its speech was refused or exceeded `talk_timeout`.
- One handset's `heard` set `is_membership_unknown` whenever the receipts sufficed, because the members were never requested.
- heard.test.ts requires `live` again. Loaded pages do lose frames (39 of 52 played), so it repeats the burst until the page's own
  count is full.

## Results of session 2

| Test | Result |
|---|---|
| Two consoles: simultaneous acknowledgements, a press or a resolution during the other's dialog, an offline acknowledgement, a crash of all servers during a resolution | No later alarm was closed, and the audit log had each action once |
| `heard` and presence of a muted, frozen, reloaded and offline page; two of three servers killed | Right, except as above. Both warnings showed. A page still counted as listening 5 s after a freeze |
| Pages and a console of dcdc0b6 through a rolling upgrade | Speech, alarms and an unsent alarm across the reload all arrived |
| Radio to page and back, each with a crash of the controller | The page received 547 of 547 frames, with an envelope correlation of 0.99. The other direction's loss was not counted |
| Radio killed without servers, with 4 s of speech and an alarm | The next run stored 200 frames and the alarm |
| Radio as a relay in a group of 1,018, killed in mid-burst | It served two children, and all six listeners were `live` |
| 11 odd configurations, a replugged key, a pause of 5 s, junk in the FIFO | Each error named its setting or file, and the key worked again |
| The Debian package | It builds, and its radio unit names /usr/bin/ringtalk. It was not installed |
| Restore of 400,000 handsets, with a server killed after 8 s | 63 s, and an identical roster |
| substitute-1: changes before the restore | All four refused |
| K53, K54 (two), K55, K72 (two), K89, two at a time | K53 and K55 show, as docs/known-issues.md says; the others pass |

Session 1 follows. It ran real processes on loopback, at f29daf88 and, after the two fixes below, at about 07d6530b.

## Still open

Only restore-3 has a test and a row in docs/known-issues.md.

- restore-3: lists and `roster export` omit a range that awaits its restore, and succeed. `restore` reads the same lists,
  so they cannot simply fail.
- While a server runs dcdc0b6, a crashed handset's presence is `other_group` from about 15 s to 40 s after the crash: the
  registration has no age, and outlasts the subscription. After the upgrade it is `offline` within 15 s.
- The command line of dcdc0b6 omits acknowledged, unresolved alarms from a backup, and writes a backup of ranges that await
  their restore without an error. Its `restore` revokes the new holder of a reused name.
- `heard` says `unknown` of a Go handset that is killed up to 2 s after a burst that it played whole; after 4 s it says `live`.
  A paused one is `frames_lost` with 0 frames, although the manual defines that outcome as having played a part.
- During an upgrade, one burst stayed `unknown` for a new handset that had left the group, and was `other_group` for an old one.

## Fixed

- The ranges of `init --authority` await their restore without a `Rollback`, which the apply rules took as the only sign of lost
  data. `restore --range` therefore removed the members of an open incident whose group or tagged record was in another range.
  The earlier tests lost ranges only by `recover`, which creates a `Rollback`.
- `handset delete` in such a range answered "does not exist", and the handset kept its access.

## Results

| Test | Result |
|---|---|
| `test/upgrade/run.sh`, unchanged | 0 violations, and every later step passed. A first run shared three cores with other clusters, and failed in the backup before any upgrade |
| 87 stored reproductions | 85 pass. clients-4 passes once its setup moves the state directory, which now exists earlier. upgrade-2 gets `no_quorum` in its setup, which mixes in e83e423, a release that is now refused |
| 115 random changes of members, incidents and handsets across the upgrade, with both commands and two crashes; one seed | The same answers with each server stopped in turn, and after four restores |
| 15 alarms across the upgrade, with both releases' handsets and consoles, a partition and crashes | All servers agree, and the audit log has each event once |
| Five drains and cancellations across the upgrade, with crashes and a paused peer; a removal unknown to one peer | Each request held, and the removed server stayed removed |
| `heard` for crashed, closed, departed and paused handsets, with servers killed, paused and cut off | No false `live` or `offline`. See above for the rest |
| `recover` in a cut-off site, in three variations of healing | Removals held, `status` named the conflict, and `backup --replaced` returned all groups |
| A reused handset name, restored in mixed and upgraded overlays, once with a server killed | With the new command, the new holder kept the name and got no group |
| 13 changes that a proxy delivers after a later one, six of them after a crash of all servers | All refused |
| Ten restrictions in an incident while its group changes and a server is killed or paused | All held |

### Session 3's features through a crash

A model that wrote none of them used three real servers, Chromium and SIGKILL, on a busy machine.

- **Private calls** passed six of six runs. One lost 3 of 270 frames, and said so.
- **Voice messages** arrived once, with their capture time, in seven of seven runs. Offline recording starts only 1.9 s after the press. One message of 3 s had 104 frames, for an unknown reason.
- **Mumble, [explained since](mumble-gateway.md#session-4-a-late-start-after-a-crash).** In `mumble.test.ts`, kill the gateway's configured server after 50 frames, and reply 3 s later. In 13 of 13 runs all frames arrived, but they started
  after 520 ms instead of 170 and played 8% shorter, with a similarity of 0.53 to 0.77. It is normal 8 s later. The unchanged test failed one of three runs under that load.
- SIP's voice keying, incidents and TLS, and the headset button, have no test through a crash, and were not tried.
