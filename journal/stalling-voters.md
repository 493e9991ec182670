# Elections and commits that need a stalling voter

## Problem

The last full storm had 202 `no_quorum`, mostly around the isolation of a site, and was blamed on the suspension of voters (stall-1). That guess was wrong.

| Simulated, seeds 11 and 12 | With the suspension | Without |
|---|---|---|
| A site is isolated for 10 s, and 4 of 30 servers stall for 60% of the time (mean 400 ms): `no_quorum` | 25, 99 | 25, 99 |
| `site_isolation.json`: missed, % | 0.038, 0.093 | 0.038, 0.093 |
| `target_small.json` without pages: missed, % | 0.329, 0.357 | 0.324, 0.356 |
| `storm_stalls.json`, seed 11: missed, % | 0.006 | 0.006 |

`storm_small.json` did not finish on the busy machine. Its longest outage is 8 s.

A press must be answered in 2 s, so no timeout can be longer. Each step that needs the stalling voter costs one stall: five pings of its own probe,
the pre-vote, the vote, the leader's first entry, and the press. **The number of steps had to fall.**

## The suspension

The storm does not decide, so the two double faults do. No rule survives both ([replica-recovery](replica-recovery.md#session-3-a-long-pause-and-then-a-crash)).

| Between 7.5 s and the hold-down of one voter's outage, a second voter | With | Without |
|---|---|---|
| Crashes, stalls or is cut off, and the first returns | The range waits for the second | It continues |
| Reboots without a durable marker, and the first stays away | It continues | The range waits for the first |

**We deleted the suspension.** The first row needs only ordinary faults. The second has two remedies, `marker_directory` and a shorter `hold_down`.
It is a real loss: two sites that lose power 10 to 60 s apart again need the first one back.
A failed voter is now replaced without the handoff's jitter and warm-up, which ends that window up to 5 s sooner; without that, 5 of 60 outage seeds failed.

| Rejected | Why |
|---|---|
| A voter that never restarted knows that its disk is current | True, but the doubt is about the rebooted one, and its peer cannot tell a pause of the third from a power loss |
| No suspension while the kernel accepts a TCP connection | It recognizes SIGSTOP, but no partition and no paused virtual machine |
| A suspension only if the port is refused | It passes both tests on loopback, and fails in a real power loss |
| The peer remembers the rebooted voter's last write counter | A copy from between their last contact and the next commit passes |

## What each change gains

Three simulated servers, 30 seeds, 1,800 presses and 30 holds per column. The leader fails, and one follower is slow. Each cell has `no_quorum`, and expired holds.

| Cumulative | Stalls of 250 ms, 20 ms apart | Of 400 ms | Exponential, 200 ms, 70% of the time | Writes of 400 ms | Of 600 ms |
|---|---|---|---|---|---|
| Before | 237, 8 | 334, 30 | 130, 9 | 149, 0 | 287, 13 |
| After a pre-vote, a stalled follower's probe ends by time, not by its fifth ping | 16, 0 | 103, 1 | 10, 0 | 149, 0 | 287, 13 |
| Campaigns and the leader's resignation allow for measured stalls | 16, 0 | 103, 1 | 7, 0 | 149, 0 | 287, 13 |
| A leader with a complete state proposes before its first commit | 5, 0 | 56, 2 | 6, 0 | 33, 0 | 177, 11 |
| A replica without a leader holds the requests | 0, 0 | 36, 2 | 0, 0 | 33, 0 | 177, 11 |
| A probe starts at once after a stall; an append that a heartbeat overtook is trimmed | 0, 0 | 6, 0 | 0, 0 | 33, 0 | 177, 11 |
| No leadership for a stalling voter; a slow disk waits for the replies; a stall resets no replication | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 61, 1 |

So timeouts that follow the measured delays, the proposed rule, gained least. They matter for stalls above 1 s, when the leader used to resign.

## Wrong guesses

- **Extend the handset's wait while a majority answers heartbeats.** It would end the whole kind, but every checker requires an answer within 2 s. Not built.
- **A synthetic heartbeat response makes Raft send the new entries.** It repeats all earlier ones too. Those exceed a datagram, and the window of fragments
  falls to 4 during a stall: 89 refusals at stalls of 1.3 s. The leader now sends only the new entries.
- **One late answer bars a server from the leadership.** A single pause then delayed its return by 15 s. It takes two.
- **Pings measure the stalls.** They start late in a stall, and one side of a pair sends none. Raft's answers count too.
- The leader trimmed its log whenever the follower counted as down, and so sent it a snapshot per stall.

## Open

- core-51: with writes of 600 ms, the detection, a write in progress, the vote and the press take 2.2 s.
- K14: 3 of 15,000 presses after a leader's link becomes lossy, against 10 before. With 0.5 and 1 s of jitter, 1 of 30,000 against 9.
- An earlier state had 1 refusal in 6,000 at stalls of 400 ms: four stalls and the handset's round trip are 1.8 s. Stalls of 1.5 s still cause refusals.
- inv-jitter-lease did not reproduce: no hold expired in 3,000 runs with that jitter, before or after.

## Sparse heartbeats

- `clockPeriodMargin` was too small: [the bug](bugs/bug-sparse-clock-step.md).
- `maxAnswerAge` does no harm that we could show. An idle server of 24 does not notice its slow link, but neither does it at the full rate, because it mostly answers.
  With presses, one of 18 noticed within 12 s in six runs, had lost its ranges within 4 s, and no press was refused.
- Stalls still keep the pings at their full rate. The 44 floor requests per grant of the target were not traced.
