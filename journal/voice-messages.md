# Voice messages

Sessions 3 and 4.

## Open

- **The radio and the SIP and Mumble gateways record no messages.** From reading `floorproxy` and `speechfile`: they keep up to 16 bursts of 10 s
  through an outage and a restart, in order within a priority, and report what they discard. But they send that speech live when the floor returns, however late,
  and store no capture time. A change needs that time in the speech file, an ordered transfer between two files, and a way for a phone to play a recording.
- A private call takes no message, because its callee follows the group only while the call lasts.
- A message for an incident that has closed is refused. The Go event returns its frames; the page can only discard it.
- Only the request for the ticket is shed. An upload that has its ticket continues like that of any burst.
- Time filters, the retention and the members who may play a message all count from its arrival, not from its capture.
- A console gets a notice only for the groups that it monitors, also of an emergency's message.
- Two tabs of one handset each keep their own order.
- A duplicate needs a handset that crashes before it has saved the ticket, and a controller that has forgotten the ID: after 1,024 later messages of the
  group, the recording's expiry, or a restore.
- As for any burst, a slow or interrupted upload is first reported as incomplete, and again when it is whole.
- A page that still takes itself for connected captures nothing until it notices the loss, or the press is refused: at most 1.9 s, during which the button says "Keep holding".
- The workloads, the random scenarios of `ringtalk sim`, the checker and the emulated pages have no messages, so their cost after a storm is not measured.

## Problem

A crew without signal could leave no word, and an offline emergency arrived without its speech. Recordings are stored, listed and exported by group and token,
and listeners find what they missed as gaps in the tokens. A message has no grant, and so no token.

## The token

| Option | Verdict |
|---|---|
| A token space of its own | Rejected without building: the location index, the listing, the listener's ranges and the page's open tokens each assume one sequence per group |
| Reserve `FloorState.token` while the floor is idle, as [dispatch.md](dispatch.md) proposed | Rejected without building: it supersedes the previous holder, so it must wait like a grant, and a queue that never empties starves an emergency's message |
| **Take the next number, and leave `FloorState.token` alone** | The grants skip it. No arbiter, lease, forwarder or wait knows of it, so the models in `spec/` are unchanged |

This departs from the design's "takes no floor token" in one respect: the number comes from the group's sequence. It is never granted, and no replica
accepts a live frame with it. The one cost to the floor is that an emergency's early grant, which expects the next token, waits for the frames' expiry if a message took that number.

A message can be numbered during a hold, and so be complete before a lower token ends. Listeners needed no change for that, because late uploads already arrive in any order.

## The other choices

| Question | Choice | Rejected without building |
|---|---|---|
| Route | `FloorRequest.voice_message`, which has the forwarding, the revocation check and the expiry. The handset checks the session's version, and each server the cluster's | A new kind of message: the same route a second time |
| Once | The handset saves the ticket, and the floor keeps the IDs of its last 1,024 messages | Only the saved ticket: the Go core gets no confirmation of a write. Only each talker's latest ID: two tabs, or two messages between two writes, defeat it |
| Order | One message per group at a time | Sequence numbers at the controller: a refused or lost message would block the later ones |
| An emergency behind ordinary messages | It exempts them from shedding | Overtaking, which breaks the order |
| The log entry | It carries the whole definition, so applying it reads neither the directory nor a clock | |
| The page's request | A `call` with a path, which a gateway of dcdc0b6 refuses | A new type, for which that gateway disconnects the page |
| The Go API | Three methods, which the application calls | Letting `SendFrame` continue: programs for dcdc0b6 rely on `ErrNotHolder`, and would not tell their users |

A floor snapshot and a burst file have format version 2 only while they contain a message. The page uses a database of its own.

## Measurements

Three server processes on three cores of a busy machine (load average about 100), without link delay, from `FinishVoiceMessage`:

| Message | Until the listener's event | Until it is stored |
|---|---|---|
| 5 s | 405, 404, 404 ms | 405, 404, 404 ms |
| 60 s | 408, 446, 409 ms | 409, 956, 409 ms |

The program read the two events in that order, so the second column is an upper bound. A listener waits 400 ms for the live frames of any new token.

With three real servers of dcdc0b6, upgraded one by one, a message stayed on the handset while presses got the tokens 1, 2 and 3. It was stored, with token 4,
0.5 s after the last server was ready. `TestVoiceMessagesArriveOnceThroughRandomCrashes` passed with 150 seeds; 8 are committed.
The scenarios failed for each of four deliberate faults: a new ID after a restart, no order, no version check, and a refresh that omits the messages' tokens.

## Session 4: an offline press

An offline page opened its microphone only when the press timed out, after 1.9 s. A shorter press left nothing at all.

| Option | Verdict |
|---|---|
| Refuse an offline press at once | Rejected without building: a press in the last 1.9 s of an outage, also an emergency, would no longer go out live |
| Capture from every press, and discard that at the grant | Rejected without building: the microphone would be open, unannounced, before each grant, and its queued frames would have to be kept out of the hold |
| **Start the message as soon as a press finds the page not connected, and keep the request open** | The tone and the display come at once. A grant ends the message and the speech continues live. A queue position or a refusal ends it with their tones, and marks it as truncated |

The unit test keeps 40 of 40 and 200 of 200 frames from the press on. Starting a hold now acquires the microphone again: the end of a message starts
the device's idle timeout of 30 s, which would have closed it during a long hold.

## What failed

- The first page continued every press that ended with `lease_expired`. That would open the microphone of a phone that wakes from a suspension, and of a crew that
  had waited silently in the queue. The existing browser tests state both. Only a hold whose capture is running continues now.
- Emergency had no effect while Talk kept an emergency's message open, although coverage had returned. An existing browser test found it.
- The new fields moved two messages into larger size classes, which added 2,200 bytes per burst to an allocation budget that was already exceeded: 513,858 against 510,000.
  A closure in the simulated user moved every event to the heap (6,500 bytes), and each comparison of routes allocated two slices (5,700). It is 503,813 now.
