# Independent audit

The benchmark, the simulator and their checker were written together with the product, so they can share its blind
spots. `test/audit` was written from the documentation, without reading their code. It runs all handsets on one
host, so holds and playout are compared on one clock, with no tolerance.

## Runs on separate machines

13 server hosts of 2 cores in three sites, and two driver hosts of 8 cores. Round trips were 30 ms between sites and
40 ms to handsets, with no loss outside one fault. Traffic went through tunnels, and processors varied. Two overlays
shared the hosts and so the faults: 80 small groups; and 50 small groups with an incident of 160 handsets and 20
relays, a relay departure every 5 s, and a drain always in progress.

Faults: power loss on a host, a site, two sites and all; pause of a host and a site; one-way, partial, site and
three-way partitions; slow, full, empty and old disks; wall-clock steps; packet loss; an added server; a rolling
restart; a lost host. Runs 2 to 4 added a site lost beyond the hold-down, and slow disks everywhere.

| Run | Commit | Frames played | Result |
|---|---|---|---|
| 1 | 332fbd3 | 5.4 million | 4 presses got `no_quorum` with a majority alive (finding 3) |
| 2 | bbed045 | 5.6 million | Ranges stopped for good after a reboot of all hosts with one old disk (open finding). The record is truncated |
| 3 | a5427f0 | About 6 million | First overlay: no violation. Second: one `no_quorum` during the pause of a site (finding 6), and ranges stopped after a restart of all processes with one old disk (open finding), so the driver aborted |
| 4 | 42ec5b5 | 6.5 million | First overlay: 2 violations of P3 `frame_delay`. After the restart of all processes with one old disk, two listeners played the same frame 402 and 404 ms after its capture (limit 400). The probable cause is scheduling delay on the driver host: the talker's 20 ms ticks were then up to 56 ms late, and `PlayoutDeadline` leaves a margin of 15 ms. The record does not show where the delay arose. Second overlay, restarted without an old disk: no violation. Service resumed by itself in both |
| 5 | 654d8a1 without 1aa7164 | 7.4 million | First overlay: no violation. Second: one range stopped for good after the restart of all processes with one old disk (finding 8). The rolling restart therefore stalled at the third host, and the driver aborted at 550 s. The 390 violations in its report all follow from that abort |
| 6 | a495737 without 310630f | 8.3 million | First overlay: no violation. Second: 1 violation of P3 `audio_loss`. A handset that joined during a site partition lost 1.32 s (finding 9). Service resumed by itself in both. The fix was tested in simulation, not in this run |
| 7 | aecc46d | 8,247,127 | No violation in either overlay. Service resumed by itself in both |

Runs 5 to 7 used a rebuilt plan of 590 s with about 30 faults, and cost 28 core-hours together. It applies every fault to both
overlays, and has the combinations that run 4 left out: a reboot 4 s after another site's disk was erased; a process
restart while a host of another site is down; a power loss on all hosts, one of which returns with a 30 s old disk; and
a restart of all processes, one of them on a disk that predates its replicas. It omits what the documents exclude: a
reboot together with the loss of a replica. In run 6, other than finding 9, no frame was lost while every range had a majority,
the largest gap during a planned change was 66 ms, and no frame played later than 385 ms. After a power loss on all hosts a listener lost up to 2.9 s.

In run 7, frames were lost only after the power loss on all hosts (up to 2.9 s per listener) and the restart of all processes (2.3 s).
The largest gap outside a failure was 79 ms, and no frame played later than 383 ms.

## Findings

The regression tests of 1 to 4 and 9 are in `internal/scenario/audit_findings_test.go`. Every test failed before its fix.

| | Found by | Fault | Fix |
|---|---|---|---|
| 1 | Review | P1: a backup held a grant that its handset had not received. After a restore, token 2 was delivered after token 3 | A hold of an earlier generation may continue but not start |
| 2 | Review | An emergency got `queue_full` during a flood of presses. Pending proposals were subtracted from the limit before it was doubled | They are added to the length |
| 3 | Run 1 | A handset with no answering parent waited out a discovery backoff of up to 4 s, and its press timed out | An overdue request ends the backoff |
| 4 | Run 1 | A revoked handset reported `connected` after every handshake response: about 290 events a minute | After a rejection, only an accepted session counts |
| 5 | sipgo's source | sipgo sends no UDP message above 1,300 bytes, so a call through several proxies got no answer | The limit is raised; `TestCallThroughManyProxiesIsAnswered` |
| 6 | Run 3 | When two handoffs overlapped, the first learner replaced the draining voter of another site. One site then briefly held a majority. The run's timeline fits this cause, but its logs do not show the voters | A learner replaces the voter of its own site; `TestOverlappingHandoffsKeepVotersInDistinctSites` |
| 7 | The documents' caveats | The revocation list was only in memory. After a restart of all servers, a revoked operator could use the API until range 0 had a leader | Each server stores its copy (revocation.md); `TestRevocationSurvivesRestartWithoutItsRange` |
| 8 | Run 5 | The stores showed that a handoff had finished without its new voter, which lacked the last two entries when it was killed. Two voter changes behind, it needed both other voters, and one had lost its disk | The commit of a configuration is synced, and the next step waits up to 1 s for every working voter. `TestRestartOfAllProcessesDuringHandoffSurvivesOneLostDisk` failed in 9 of 80 timings |
| 9 | Run 6 | A server counted learners when it decided whether it was cut off. During a handoff an isolated site had two of four replicas, so its listeners looked for no standby. In simulation 15 to 18 of 90 joiners waited over 1 s, most until the partition ended. The run's timeline fits this cause, but its logs do not show the replicas | Only voters count, and sites decide a tie |
| 10 | The fix of 8 | It shifted `TestHandsetReturnsAfterEveryKnownServerWasReplaced` to 2.35 s, above its 2 s. New addresses were noticed only at the next discovery, up to 4 s later | They are polled every second. The worst of 60 timings is 1.15 s |

For 8 we first tried, on paper, to let a process restart use a majority after two voter changes. That is unsafe if the replica was a learner:
a copy of its disk may have recovered with two voters that are both gone. So a replica that is down for a whole handoff still needs both
other voters. The wait lengthens the return from an empty disk from 0.39 to 0.49 s.

The review also found that cancelling a second press, or a forgotten one, skipped the wait for frame expiry. The
simulator found it at the same time (bdc5b55).

### Open: a reboot while another replica is missing from its disk

After a handoff or a replacement, an old disk no longer has the current replica, and counts as empty. An empty disk is
no witness, so the two rebooted voters wait for it forever, although their disks are intact. Three local processes
reproduce it: copy a disk, erase it, let the server rejoin, kill all three, clear their runtime directories, restore the
copy. `ringtalk recover --lost NAME` then restores service with all data.

Counting one lost replica as an answer would resume by itself. It would also repeat tokens if one of the other two disks
were old as well, which the present rule survives. The safe rule is kept and the limit is documented. Run 3 therefore
splits that fault in two: a reboot of all hosts with a copy that has the current replicas, and a restart of all
processes with one that does not. The second also stopped ranges, in the overlay with handoffs. They were probably changing
their voters at that moment, and the lineage marker helps only while the voters are unchanged. Later runs combine an
old disk with a restart of everything only in the overlay without handoffs.

Later, a restart during a handoff and a reboot after the loss is committed were made to resume by themselves (replica-recovery.md).
The three-process case above remains.

### Smaller observations

- After a power loss on all servers, grants resume before silent listeners subscribe again. In run 1 a listener missed up to 2.9 s.
- In run 1, one of 26 graceful stops, during a drain of another server, ran into its 10 s limit. No frame was lost.
- At aecc46d, the tests of `fanout`, `forwarder`, `scenario` and `sim` pass without four parts of the repair and failover code: the call of `countNack`,
  the round of `followUpNackCount`, the last condition of `needsNack`, and the refresh of a third replica in `RefreshTalkOrder`. `TestLastRepairRoundsReachEveryReplica` now covers the follow-up round and the last round's NACKs to other replicas.
- The first subscribers of a stream to send a NACK always count as isolated losses, as does the only listener of a group. With many small groups, they
  could keep the repair debt above `maxRepairDebt`, and so block the repetitions of burst starts and takeovers. This follows from the code and was not reproduced.

## Mistakes in the audit

Run 1 reported 51 false violations. The checker expected the frames of a revoked talker; it now requires them to
stop. It also expected a new join event from a handset that had never learned that the incident closed; it now requires
every frame from the reopening instead.

## Libraries

| Library | Assumptions confirmed in its source |
|---|---|
| etcd raft 3.7.0 | A ReadIndex is confirmed only by answers to later heartbeats, in both halves of a joint configuration; its positions restart with each term. `MustSync` covers term, vote and entries. A transfer to the leader itself cancels the one in progress |
| Pebble 2.1.7 | A failed commit calls `Fatalf` and continues if that returns, so ours must block. A failed preallocation is ignored, so a full disk shows in `Write`, which we retry |
| flynn/noise 1.1.0 | `Rollback` does not restore the cipher key, and is not called after every error. Both sides discard a handshake after a failed read |
| sipgo 1.7.4 | An error from the read filter stops the listener. `ReadInvite` requires `Contact`. Its own ACK timeout never fires, but the end of the transaction ends the wait |
| pion/rtp | `Unmarshal` checks the padding and aliases the buffer. The uplink copies the payload |

At acabd30, the 27 fuzz targets of the main module ran for 10 minutes each, with one worker, without a failure: 66 million
inputs, but only 7,228 for the slowest, `FuzzMemberMessages`. Pass `-fuzzminimizetime 1x`, or minimization occupies the worker.

At 654d8a1, the 11 targets in the packages that had changed since ran for 10 minutes each without a failure: 11 million inputs.

## Upgrade from c0c632f

Six local servers were upgraded to 654d8a1, and in a repetition to de455cc, one at a time, under the driver's load with an incident and relays: once with the old driver
and command line, and once with the new. While the versions were mixed, an old and a new server crashed, an old one drained, and a new one was
downgraded. Each run played over 630,000 frames, lost none and had no violation. The new binary then opened data directories that the old one
had last written before a crash, and listed identical groups and handsets. The old `examples/talk` compiled and ran as a module of its own.

The upgrade to aecc46d gave the same result, with 631,300 and 629,783 frames. It did not include `examples/talk`.

## Structure

No import contradicts the table in docs/architecture.md. `deadcode` found one function that only its own test called, now removed.
The search for repeated lines found only imports, constants and generated code; the handler of a parent's frames, repeated in fewer lines, is now shared.

## The relay repair test

Its first version subtracted the previous second's repair messages, and failed at 2,000 members (524, limit 480). That
was noise: without any fault, the count varies from 161 to 420 per second. The second version counted only the eight
children, so it could not see work that grows with the group. It now compares with a run of the same seed without the
departure: 192 repair messages at 200 members, 188 at 2,000, and no additional datagrams for the other members.
