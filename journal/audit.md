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

## Findings

The regression tests of 1 to 4 are in `internal/scenario/audit_findings_test.go`. All six tests failed before their fix.

| | Found by | Fault | Fix |
|---|---|---|---|
| 1 | Review | P1: a backup held a grant that its handset had not received. After a restore, token 2 was delivered after token 3 | A hold of an earlier generation may continue but not start |
| 2 | Review | An emergency got `queue_full` during a flood of presses. Pending proposals were subtracted from the limit before it was doubled | They are added to the length |
| 3 | Run 1 | A handset with no answering parent waited out a discovery backoff of up to 4 s, and its press timed out | An overdue request ends the backoff |
| 4 | Run 1 | A revoked handset reported `connected` after every handshake response: about 290 events a minute | After a rejection, only an accepted session counts |
| 5 | sipgo's source | sipgo sends no UDP message above 1,300 bytes, so a call through several proxies got no answer | The limit is raised; `TestCallThroughManyProxiesIsAnswered` |
| 6 | Run 3 | When two handoffs overlapped, the first learner replaced the draining voter of another site. One site then briefly held a majority. The run's timeline fits this cause, but its logs do not show the voters | A learner replaces the voter of its own site; `TestOverlappingHandoffsKeepVotersInDistinctSites` |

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

## The relay repair test

Its first version subtracted the previous second's repair messages, and failed at 2,000 members (524, limit 480). That
was noise: without any fault, the count varies from 161 to 420 per second. The second version counted only the eight
children, so it could not see work that grows with the group. It now compares with a run of the same seed without the
departure: 192 repair messages at 200 members, 188 at 2,000, and no additional datagrams for the other members.
