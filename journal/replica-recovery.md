# Restart on an old or empty disk

## Still open

- Without `marker_directory`, K47 to K49 remain: a reboot within the hold-down period of another failure, and a second failure after it.
  The suspension that the sections below describe was [deleted](stalling-voters.md#the-suspension).
- Nothing verifies that `marker_directory` is on another volume. A device number would not prove it: a snapshot of a virtual machine covers all its disks.
- A run of dcdc0b6, or one on the directory beneath a volume that failed to mount, leaves the former marker valid. Only the peers' lineage records cover that.

## Problem

A voter on an old disk and a lagging voter can elect a leader that lacks a committed entry, and repeat a floor
token. `TestMutationOfRecoveryRuleLosesACommand` shows it. Asking both other voters after every restart prevents
that, but stops a range whenever one server restarts while another is down.

## Narrowing the rule

The rejected options were rejected by counterexample, not built.

| Option | Result |
|---|---|
| Trust one peer if it is the leader | Unsafe. That leader may be partitioned, and the other two may have committed in a later term |
| A clean shutdown recorded by one peer | Unsafe. The server restarts with the other peer's consent, runs, and is restored to the first shutdown, which the partitioned peer still vouches for |
| Count an empty disk as an answer | Loses entries when one disk is empty and another old. Stopping is the safer result |
| A write counter outside the store, valid until reboot | Unsafe alone: the server may have run on another machine meanwhile |
| That counter, plus a majority that recorded no other lineage | Chosen. Covers crashes and upgrades for one unsynced write per fsync. A reboot still needs both peers |

## A lost replica and a second restart

The audit and simulator seed 1832169 stopped ranges in which voter A had lost its replica and B then restarted. C is the third voter.

| Option | Result |
|---|---|
| Count A's absence as an answer | Unsafe. A and B commit token 8 without C. A is wiped and B returns on an old disk, which looks like a reboot. B and C issue 8 again |
| The same, if B's and C's logs are equal | Unsafe: they are equal in that execution |
| The same, once the loss is committed | Unsafe. A's disk returns, A and B commit without C, and the first execution follows (`TestLostVoterThatRanAgainIsNoWitness`) |
| The same, if the committed entry names A's present process, and that process never ran the replica | Chosen. Every quorum with A precedes that entry, and C has it |
| Remove the lost voter at once, leaving two | Safe, but needs two commits instead of one, and readiness would no longer see the missing voter. Not built |
| Let a process restart use a majority under any newer configuration | Unsafe. B runs on another copy under {B, C, D}; C and D record that. The original returns under {B, D, E} and asks only E |
| The same within one voter change, with a majority of both configurations | Chosen. The commit index is not written by itself, so being one change behind is normal after a crash in a handoff |

Counting voter changes also closed a gap that we found on paper: the old test for unchanged voters accepted a set that had changed and changed back.

In 1,500 seeds of `TestRandomFaults`, forced recoveries fell from 1,183 to 1,108. That test loses a disk among many overlapping faults.
What remains is a reboot before the leader has committed the loss, which B and C cannot tell from the first execution above,
or a further restart of A's server, which they cannot tell from the third.

## New term or not

Starting above the highest reported term would depose the leader at every follower restart. The replica instead
adopts the highest term with its vote spent. The leader starts a new term only after three rejections of an
acknowledged entry. That needs one more guard: Raft applies a heartbeat's commit index unchecked, so it is
ignored unless the log ends in the leader's term.

## Empty disks

Creating a replica from any snapshot that lists it as a learner is unsafe: a deposed leader can send one after
the learner was promoted and wiped. The configuration therefore binds the replica ID to one boot ID.

## Failures found by random fault schedules

None lost an entry; each left a range or a replica stuck.

- An old disk whose peers had all moved asked nobody who could answer. It now also asks the servers of the
  published descriptor.
- Four seeds in 1,200: a peer reported an uncommitted entry and was then itself restored, so no log reached the
  vote floor. Reports had included the reporter's own floor, which would keep it alive indefinitely. Now they do
  not, and a replica repeats its recovery after about 3 s of failed campaigns among healthy voters. That is as safe
  as a second restart.

## Full disks

Pebble treats a failed write to its log as fatal. Exiting would also end the server's frame forwarding, so a
file system wrapper retries `ENOSPC`. A full disk is then a stalled disk, and one mechanism handles both.

Retrying `ENOSPC` was not enough. Pebble panics on any other error while it rotates its log, and does so between an unlock
and a deferred unlock, so `recover` ends in a fatal error. The wrapper now returns no error at all once the store serves: it retries
exhaustion (`EFBIG` and `EMFILE` too) and blocks forever on the rest. During the load it returns errors, because a corrupt table used to hang the start.

## A reboot while the third of three servers is down

C is down, B reboots, and A is intact. A and B cannot tell that from an execution in which B and C committed while A was cut off, and B
then returned on an old disk. Either A and a rebooted B may continue without C, or B and C without A, but not both.

| Option | Result |
|---|---|
| Keep three voters | The range stops at a reboot for as long as C is down |
| Keep C as a voter, and commit that it is absent | The same quorums as its removal, with one more state |
| Let B and C continue only after a long silence of A, and let A vouch for a shorter absence of B | Safe on paper, but fails when both reboot or B is slow, and rests on clocks. Not built |
| Remove C after the hold-down period | Chosen. The cost: if A is down when C returns, the range waits for A |

`recovery.pml` now has the removal and the addition. Without the joint configuration, or if B skips C before the removal is committed, it
loses a committed entry. All three cases in one search exceeded 2 GB, so they are separate runs.

## Session 2: suspension, and a durable marker

On real processes, one reboot 25 s after another server's failure stopped 13 of 64 ranges until `recover`, and two sites that lost
power stopped all ranges until both were back.

The last section's dilemma stands: either A and a rebooted B may continue without C, or B and C without A.

| Option | Result |
|---|---|
| Shorten the hold-down period | Moves replicas at every short outage, and does nothing for three servers |
| Suspend C at once | Every pause followed by a crash would stop the range |
| Suspend C after 7.5 s, by joint consensus; it stays a learner with its ID and log | Chosen. No new log command, so a leader of dcdc0b6 can promote it again |
| The leader decides alone | Rejected: after a cut of one link, the leader's crash would stop a range that survives today. The other voter must consent |
| Other servers of the ring as arbiters | Escapes the dilemma from five servers on, but is a second consensus group per range. Not built |
| A marker that is synced on another volume | Chosen, as an option. It removes the dilemma, so such servers suspend nobody, and no longer shrink to two voters |
| Sync the marker and the store at once | After a power loss the marker can be ahead, which looks like an old disk (`WITHOUT_STORE_FIRST`). Tolerating one write would accept a real old disk |
| Leave a former marker in place when the configuration changes | It would prove a snapshot from before the change (`WITHOUT_MARKER_REMOVAL`). The peers' lineage records cover the ranges, but not a sole voter, the audit log or the recordings |
| That marker by default, beside the data | A snapshot of the machine turns both back (`WITHOUT_SEPARATE_VOLUME`) |

Real processes, 300 handsets, 12 presses/s, 15 ms between sites:

| Run | Result |
|---|---|
| One of 3 servers is down for 10 s; another loses power for 3 s (twice) | First grant 0.51 and 0.56 s after its start; no later press refused |
| The same with 9 servers | No press after the start refused |
| A pause of 3 or 7 s, and a crash of another at its end; a pause of 11 s, and the crash 1 s later | No refusal, no lost frame |
| Two of three sites lose power, one returns; durable markers | First grant 0.48 s after its start |
| One of 3 servers runs dcdc0b6 | Nobody is suspended; the ranges wait as before, and resume when the first server returns |

The durable marker's second fsync raised the median grant from 40.5 to 42.3 ms, and its 90th percentile from 56 to 79 ms (one run each, on a shared disk).
In the simulated `target_small` without pages (seed 811), 121 pairs were missed with and without suspensions; the 99th percentile of a grant was 296 against 208 ms.
The checker had waived its limits during every joint configuration with a failed voter. It now does so only if that voter is in the smaller half.

**What the suspension broke.** The audit log's archivists were the voters of range 0. With C suspended, A and an old disk of B
counted as all archivists, and a read that lacked an entry was called complete
(`TestArchivistWithAnOldDiskDoesNotCountTowardsACompleteRead`). A suspended voter now stays an archivist, and stays in the
descriptor until its replacement votes.

**Handsets that alternated** between connected and disconnected. I first blamed only the limit of 1 s, but with 12 s and with 22 s some
still did: a replica that waits answers no subscription, so there was no traffic at all. An interrupted handset now keeps the session
that it heard last, and asks its transport for an echo after 11 s. A keepalive from the server was rejected, because it would have
ended the handset's backoff for silent peers.
After a power loss in all sites, of which two returned, 600 real handsets reported 234 disconnections and 234 connections, against 12,000 events in 30 s before.

## Session 3: a long pause, and then a crash

Issue 40 asks for two things that exclude each other in a range of three voters without `marker_directory`. C has been silent for 10 s.

- If B then reboots, A and B must continue without C.
- If B then crashes and C resumes, A and C must continue without B, as at dcdc0b6. A and B are interchangeable, so B and C must continue without A.

Let A be cut off instead. B and C continue and grant token 8. C falls silent again, B returns on an old disk, and the link heals. A and B now see exactly
what they see in the first case, and grant token 8 again. A silence cannot show whether C is paused or without power, so the suspension
chooses the first case after 7.5 s, and the second before. `marker_directory` gives both, and a fourth server would, at the cost of moving replicas at each short outage.

core-51 stays too: three writes of 600 ms in a row do not fit into the 2 s of P5 (see [the bug](bugs/bug-core-50-51-slow-disks.md)).

## Session 3: the conditions of issue 40 on real processes

300 Go handsets, 6 to 8 presses/s, 15 ms between sites, one run each. The first five ran on two cores, and the rest on 13; the host's load was about 100.
Power losses discard unsynced writes, except with 400,000 handsets. No run had two holders or a repeated token.

| Condition | Result | Holds |
|---|---|---|
| A site of two servers is alone for 20 s | Its Go handsets entered the fallback group after 2.3 to 2.4 s. A Chromium page showed its notice after 2.3 s and talked after 2.6 s. A SIP console pressed at 3.5 s, queued behind the page, and talked after 4.1 s. They returned 0.6 to 0.8 s after the healing, and all three bursts were then stored | Yes. No console was open; `web/e2e/fallback.test.ts` has one, without load |
| Revocation | One that was revoked before the cut never entered the group. One that was revoked during it was disconnected 0.2 s after the healing | Yes |
| One of three servers is down for 10 s, and another reboots | First grant 0.7 s after its start | Yes |
| A pause, and a crash of another at its end | After 5 s, no refusal and no lost frame. After 11 s, 73 of 79 presses were refused until the crashed server returned | **No**, beyond 7.5 s |
| Two sites lose power, and one returns | With `marker_directory`, the first grant came after 0.7 s. Without, `status` named the silent servers and the command | Yes |
| `recover` | One command. First grant after 5.8 to 5.9 s in three runs, and after 6.8 s with 400,000 handsets and their audit log. Lost recordings were called lost, except that a survivor's first frames were returned as an incomplete recording (up to three per run), and one fetch took over 12 s | Yes |
| Replay after that `recover` with 400,000 handsets | All 343 missed bursts were fetched; before, fetches still timed out after 90 s | |
| Backup of 400,000 handsets | 21 s, without a lost frame | Yes |
| An erased disk at that size | No frame was lost in the 72 s until the next step. The server was not yet ready, because it was still copying the audit log | Yes |
| A reboot of all at that size | First grant after 5.6 s; all ready after 23 s | Yes |
| Connection events | None in any outage, except for the revoked handsets, and one pair for 60 handsets in the reboot of all | Yes |
| The outages' row of the bugs | K47 to K49, fix-100 and fix-123 remain without `marker_directory`; core-51 remains | **No** |

## Session 3: failing seeds

| Seed, at 4f858a84 | Cause |
|---|---|
| 7116780, 8200680, 9370440 (`audio_loss`) | A site of a large ring fails 2.4 to 3.3 s after all handsets began to connect. In the first two, the listener's two established parents were both in that site, and its handshakes with the others were still unanswered. The third was not traced. Open |
| 8215525 (`planned_gap`) | The listener had been cut off from one replica for 1 s, without noticing it. When the frames came only from that one, it needed four unanswered requests, 360 ms, to ask another. An addition was in progress. Open |
| 7105027, 8213427, 7106073, 9370387 | Fixed: see [lost-ranges](lost-ranges.md) and [heard-receipts](heard-receipts.md) |
| 5200479 | Passes at 4f858a84, c8ad1f69, a208fb41 and 02c61b46, so it was not traced |

## Session 4: joint-2

After a suspension, one step promoted two learners and demoted the leader. That leader kept the joint configuration for the 2 s of its successors' warm-up, and
its outgoing half had only two voters. Seeds 9504142 and 10000274 both pass with the fix.

| Option | Result |
|---|---|
| Let the outgoing leader leave the joint configuration at once | It steps down without a transfer, so every such handoff costs an election. Not built |
| Skip the successor's warm-up | Handsets would not have subscribed to the new leader. Not built |
| **A range with fewer than three voters only adds** | Chosen. Its leader stays a voter, and leaves the joint configuration after one commit. The replacement follows as an ordinary handoff |

`spec/promotion.pml` fails without the rule. The addition itself is the reinstatement of `recovery.pml`. `TestHandoffFromTwoVotersToleratesOneFailure` now
requires a commit in all 16 ranges, and fails on the old code. Seeds 11,400,000 to 11,400,999 pass.

## Session 4: a long pause, again

The proof of session 3 stands, so the cost is now the known issue pause-1. Two more ideas, neither built:

| Option | Result |
|---|---|
| Name one of the two voters, A, and accept the quorums {A, B} and {A, C} | B may then reboot or crash, and A may do neither. It saves two of the four cases, like the suspension |
| Suspend nobody whose kernel still accepts a TCP connection | It recognizes SIGSTOP, which the test uses, but no paused virtual machine. A hung process and a reboot would stop the range again |

core-51, K96, fix-100 and fix-123 were read again and stay, each with its expected failure. Their files in [bugs](bugs) say why.

## Session 4: the conditions of issue 40 on real processes

300 Go handsets, 8 presses/s, 15 ms between sites, one run per row and commit. All processes shared two cores, and the host's load was 70 to 140.
A power loss discards unsynced writes only in the rows marked "loop devices". No run had two holders or a repeated token. During a fallback, the handsets
made one press in ten, because the site shares one floor. db105c30 and 05484bb1 are 725ccceb and 77a35373 before their rebase on other changes.

| Condition | Result | Commit | Holds |
|---|---|---|---|
| A site of two servers is alone for 25 s: talk within 5 s, and a notice | Go handsets entered after 2.1 to 2.4 s, and their first press was granted in 10 ms. A SIP phone heard its tone after 2.1 s, and pressed at 2.3 s. A Chromium page showed its notice after 2.6 s, queued behind the phone, and talked after 3.8 s (4.6 s at db105c30; 8.8 s in a first run, in which the phone held the floor for 6 s) | 61471b40 | Yes |
| They reach the site's dispatcher | The console showed its notice after 2.5 s, and then the talker. A Go dispatcher played the bursts | 61471b40 | Yes, if the console is in the site (fallback-2) |
| They return, and the bursts are stored in two sites | Go handsets returned from 0.4 s after the healing on, the page after 3.6 s and the phone after 3.8 s. With the site's power cut, the other sites listed all 8 bursts as complete | 61471b40 | Yes, but see fallback-3 |
| `init` creates the groups, and an existing overlay adds them | All runs used those of `init`, except one that ran `fallback add` (0.3 s) under load, and then talked in a cut. `dev` was not run | 05484bb1 | Yes |
| Revocation | The handset revoked before the cut played no frame. The one revoked during it was disconnected 1.3 s after the healing | 61471b40 | Yes |
| One of three servers is down for 10 s, and another reboots (loop devices) | First grant 1.0 s after its start, and no later press refused (0.6 s at db105c30) | 61471b40 | Yes |
| A pause, and a crash of another at its end | After 5 s, no refusal and no lost frame. After 11 s, no group had a majority until the crashed server returned; the crews were in fallback after 2.9 s. With `marker_directory` (db105c30), neither case cost a press or a frame | 61471b40 | **No** beyond 7.5 s without `marker_directory` (pause-1) |
| Two sites lose power, and one returns (loop devices) | With `marker_directory`, first grant after 0.8 s (1.0 s at db105c30) | 61471b40 | Yes |
| `status` says why, and names the command (loop devices) | It named the restarted and the silent servers, and `ringtalk recover --lost west-1,west-2` | db105c30 | Yes |
| `recover`: first grant within 8 s | One command for six of nine servers: 5.8 s. With 400,000 handsets and their audit log: 6.7 s (05484bb1), after which 12 of 281 presses were refused and 1.6% of the frames were lost | 61471b40 | Yes |
| Lost, not expired | Of 289 bursts, 29 were reported as lost and none as expired. For two, a survivor returned only their first 3 frames | 61471b40 | Yes |
| Backup of 400,000 handsets within 60 s | 28 s | 05484bb1 | Yes |
| An erased disk at that size | Ready after 103 s; none of 1,093,945 frames lost | 05484bb1 | Yes |
| A reboot of all at that size | First grant after 12 s; all ready after 17 s | 05484bb1 | Yes |
| No alternation of connection events | None in any run, except for the revoked handsets, and one pair each for 119 handsets in the reboot of all | all three | Yes |
| The outages' row of the bugs | K47 to K49, fix-100 and fix-123 remain without `marker_directory`; core-51 remains | 61471b40 | **No** |
