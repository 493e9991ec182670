# Floor proxy: a queued burst owns its priority

Session 1.

## Still open

- The SIP gateway moves one proxy between groups, while the radio and the Mumble gateway keep one for each (`proxyset`).
- A crash loses the speech that was queued since the latest periodic save, up to 1 s. A backlog of at most 0.5 s is in neither file after its grant.
- A crash between the two writes of a transfer repeats that speech. Only one file for both would prevent it.
- The order of the writes is not kept while the speech file is unreadable, or after a write of the burst file has failed. From reading the code:
  between the failure of a handset and the end of its calls, `listQueuedSpeech` omits their speech, so a save just then drops it until the next.
- A moved alarm shows two presses. A redial of `*9GROUP` while it is open leaves a second alarm in the receive-only group, and never a third.
  Both need a move operation in `alarmclient.Sender`.
- `TestReinviteWithoutOfferEndsHold` once missed the last two live frames at a host load of 220. The cause is unknown. `requireLiveFrames` tolerates a
  host stall only if a later frame arrives.

## Problem

27 bugs came from one queue that was spread over three buffers, three priorities and two deadlines, and whose frames were saved without a
priority. fix-231 (withdrawn speech became an emergency after a redial), fix-240 (an emergency waited 6.4 s behind it) and fix-242 (a redial lost
429 of 477 frames) were open.

## Design

Every request is a burst in one queue, with or without frames. `updatePress` makes the handset's press follow the queue after each change, so
overtaking, interrupting, retrying and resuming are no longer separate paths. The package has no RTP: reordering and transcoding stay in
`sip/media`, and pacing and the restoration of silence moved here, because every endpoint needs them.

| Question | Choice | Rejected, and why |
|---|---|---|
| Which frames did a hold take? | `FrameCount` of its `EventFloorEnded`. The others stay queued or are reported | Counting in the proxy: the hold can end between any two calls of the handset |
| When does a withdrawal apply? | It is written into the burst, as normal priority | Looking up the alarm's ID at each press: the next `9` reopens the same ID, which is fix-231 again |
| When does an expiry apply? | It is looked up, and never stored as a priority | A failed handset has no alarms, and would demote every emergency for good |
| The rest of a revoked live hold | Reported | A further hold: one frame would pre-empt the dispatcher who revoked it |
| A frame above the handset's rate | Stays queued | Dropped, as before, which was silent |
| Where do bursts wait between calls? | In the account | In the connection, as before: a failed handset dropped them |

sip-20 had the same cause as several silent losses: the uplink knew one payload type, and ignored what it could not decode. Each packet now selects
its codec, and undecodable audio, a full buffer and an unsent backlog in a group without recording all cause a tone and a log record.

## Transfers between files, calls and groups

| Bug | Fix | Rejected, and why |
|---|---|---|
| sip-26: the burst file dropped the rest of an interrupted hold before the speech file had it | The file that gains speech is written first. `Config.BeforeBurstSave` adds the returned backlog to the speech file, and `FlushBursts` precedes each save of the queue, which had the same race at a grant | Keeping a hold's backlog in both files: every crash during a backlog would repeat it. Listing the queue in the hook: the handset is closed under the account's mutex, so that deadlocks. A wrapper as `BurstStore`: it loses the spare files |
| sip-27: `Close` returned a backlog that the handset had recorded | `Close` reads the undelivered event with `GetHoldEnd`. The model had hidden the bug by delivering all events before each `Close` | Waiting for the event: it delays a redial, and needs a timeout |
| sip-30: `*9GROUP` to a receive-only group raised two alarms | The first alarm is still raised at once. `ResumeAlarm` with the next sequence changes its group, and `RaiseAlarm` in the same turn of the loop uses that sequence | `ResumeAlarm` alone: the next press would reuse its sequence, and stay withdrawn after a withdrawal. Leaving the alarm: dispatchers would listen to the wrong group |

## Tests

`model_test.go` runs 1,000 sequences of 200 steps with late events, stalls, refusals and restarts, and 300 in which nothing may be discarded.
They failed for each of six deliberate faults in `press.go` and `queue.go`.

A wrong guess: a call may end at once when at most four frames are queued. After catching up, the handset's rate limit refused the last of them,
which then became a burst of one frame. The tests on real servers found it, and the model has no rate limit.

## Session 4: speech in a fallback group that never grants

The audit found a voice-keyed SIP call that stayed in a fallback group without a majority for 31 s after the cut, and was then ended with 8 queued bursts. It could return only while
idle, and each utterance queued behind the others. Once the handset drops the fallback group, 10 s after the cut, the call now returns with its speech. A radio and a Mumble account move theirs
to the selected group. The refusal of a fallback group ends no call. Both new tests fail without the change.

Returning at the end of the cut was rejected: a healthy fallback group is still heard for those 10 s, and its speech belongs there. Speech that a restarted gateway restores from its file
after the cut still waits for the fallback group (fallback-5).
