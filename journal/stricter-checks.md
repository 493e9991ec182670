# Checks that can fail

## Problem

At 69fb68a `ringtalk check` accepted each of these histories of a 500-frame burst (confirmed with the released binary;
the present one exits with 1 for each):

| History | Why it passed |
|---|---|
| Every 50th frame plays; every 9th during a drain | Each gap was judged alone |
| 1.8 s lost at a kill, 4.5 s after another | Every failure of the last 5 s lent its allowance |
| A listener joins 0.9 s early and plays nothing | Only gaps between played frames were judged |
| `revoked` without a revocation; `not_member` for a member | Reasons were trusted |
| Any loss after two failures | One flag waived all groups, without end |

The seeds waived the loss limits for 36% of their fault phase and enforced P4 for at most 13% of planned-change time.

## What P3 allows without a failure

Read literally, nothing. The options:

| Limit per listener and burst | Effect |
|---|---|
| No lost frame | Random loss defeats any number of copies with some probability. `storm_small` lost 2 of 20 million listener-frames outside failures, so every large run would violate P3, and the count would hide real violations |
| 1%, the definition of a missed burst | One lost datagram misses any burst under 500 frames, so this is nearly the same. The missed-burst rate already reports it |
| 1 s, as if packet loss were a failure | Accepts 10% loss in a long burst, and the loss of any short one |
| **200 ms, never the whole burst, and 200 ms plus 1% over the run** | No fault can then cost more than a planned change may. Chosen |

The tolerated frames are reported as `excused_frames.packet_loss`. Seeds with lossless links tolerate none.

## Which failure pays

Dividing a gap among all recent failures is too lenient. Charging only the latest is wrong for two failures 0.5 s apart.
A fixed window is wrong for an idle listener, which meets a dead server at its next burst. So a failure is pending until the
listener has played audio from 1 s after it, and only pending failures share a gap or suspend P4.

A wrong first guess: a gap that began before a planned change was charged to it if its end overlapped.

## Lost majorities

The simulator derives them from the faults, the voters and the blocked links, not from whether a leader exists, which would let
the product excuse itself. It needs the product's word only for a restarted replica that is not yet current, and only while
another voter has a fault or had one in the last 3 s. `bench` computes the placement before and after each planned change. It
ignores the replacement of a server that stays down, which can only matter in runs longer than the hold-down.

A restore was first recorded as a lost majority. That hid the second finding below, so it is now an ordinary failure.

## Findings

| Found by | Cause | Fix |
|---|---|---|
| `refusal_reason`, `call_ended` | A delayed refusal of a request's first copy ended the request, or its hold, after a later copy had been accepted | The controller marks refusals that are not in the log. The first fix covered only `queue_full`; a seed then found `no_such_group` |
| `audio_loss` after a restore, 1 recovery seed in 5 | The backup had the holder's request in the queue. The holder ignored that answer and talked unheard for up to 3 s | It ends the hold |
| `removed_listener` | A server that could receive but not send never learned of a removal | A replica that falls behind outdates its verdicts. Excluding a deleted replica, to save messages in a handoff, failed in 1 of 3,000 seeds |
| `removed_listener` | A server with a silent leader forwarded a new parent's frames before that parent's report | Each parent must report first |
| `removed_listener` | A paused server forwarded queued frames before it applied the removal | See [stale-replicas.md](stale-replicas.md) |
| `late_alarm` | A console stayed with three draining servers, and noticed 3 s after they had stopped | A draining server says so |
| `overload_refusal` | Ordinary requests filled the queue for an emergency | See [alarms.md](alarms.md) |
| `audio_loss` in a large ring | The routes through a cut-off site, which no ring of 9 servers has | The media path |
| `unanswered_press` | A grant that was proposed during a restore entered the restored state with the earlier generation, and could neither start nor be refused for 3 s | The controller returns an unanswered holder to the queue. Ignoring such a grant in the state machine would make replicas of different releases diverge |
| `unrecovered_burst` | A server whose wall clock was an hour off hid bursts from a handset that had just enrolled or joined | The recordings |

With random presses alone, the first seeds to detect the removal of the wait after a restore and of the controller's maximum
burst were 349 and 2,270. The scenarios now start a long hold before they restore or lower the limit. That found the first at
seed 20, but the second not within 1,865 seeds: the rule allowed another burst for every server fault. It now counts from the last
restart or planned change, and seed 100 detects the removal.

Three failures were errors of the checker: a paused talker that could not be told to stop, a revoked requester that could not hear its
refusal, and a P4 gap whose cause was a route to a server that the listener could not reach.

## Open failures

From 8,000 fresh seeds and the first 800, and seeds 60000 to 65999 at ccec51c, and 31000000 to 31019999 at 71ede40. Seed 65489 led to [removal stamps](removal-stamps.md). A seed reproduces a failure only at its commit.

| Commit | Seed | Failure |
|---|---|---|
| 1bc26d1 | 31178 | P4: about 100 listeners of a delegated group have a gap of 1 s while several servers drain and one restarts |
| 1bc26d1 | 32880 | P3: one listener of a large ring loses 1.12 s when a site is cut off |
| 1bc26d1 | 180 | P3: one listener of a large ring loses more than 200 ms of a burst without a failure |
| ccec51c | 60455 | P4: a pause of 315 ms without a lost frame during a drain |
| ccec51c | 60783 | An emergency press gets `no_quorum` while one server's link is degraded |
| ccec51c | 63640 | P7: after a kill and two additions, a listener has not obtained a stored burst 20 s later. Probably only former replicas have it, which a lookup asks after `relocationAge`, 30 s |
| ccec51c | 65489 | A removed member hears under 0.2 s: its server's only reporter had been cut off, and caught up while that server was disconnected |
| ccec51c | 54520 | Error of the checker: a later copy of a refused request stayed queued for over 1 s, because the majority was lost |
| ccec51c | 61331 | Error of the checker: it expects a revoked talker, whom no server answers, to stop at the maximum burst |
| 71ede40 | 31010752 | P4: all listeners lose the last 600 ms of a burst. A removal commits then, between two full disks, and the talker starts a second hold. Not traced |
| 71ede40 | 31004996, 31006192, 31012417, 31017635 | P4: a gap of 247 to 373 ms during a drain or an addition. Not traced |
| 71ede40 | 31014174 | P7: a listener plays all 3 frames of a burst and fetches nothing, but the first played after 401.5 ms, which the checker counts as lost |

Seed 32518 at 1bc26d1 was an error of the checker, which expected a hold to be revoked without a majority.

## Review of the relaxed rules

| Relaxation | Verdict of a second engineer |
|---|---|
| No maximum burst for a paused talker, or without a majority | Justified: the revocation can be neither delivered nor committed |
| No queue progress for a revoked requester | Justified: it has no session |
| No recording of a removed talker's burst | Justified: the talker has departed |
| A refused request may be queued for another second | Justified: the controller accepts later copies |
| `cut_access` counts as a failure for as long as it lasts | Justified for the handsets that are cut, whose 1 s still applies. The record does not name them, so it suspends P4 for all |
| A server failure postpones a revocation | Justified for a server that is cut off or returns. One that stayed down disabled the rule for good, and no longer counts |

Seeds 70000 to 71499 at `8edad10`: seed 71284 fails with P7 `unrecovered_burst`. Not traced.
