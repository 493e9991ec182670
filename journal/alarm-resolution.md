# Resolving alarms, confirming actions, and auditing each event once

Session 1.

## Still open

- Unresolved alarms never expire. A program that only acknowledges, as the benchmark's dispatcher does, leaves one record
  per alarm on every server, and in the backlog of every new peer. No run has measured a backlog of 100,000.
- No alert reports an alarm that stays unresolved, and any dispatcher may resolve any alarm. Districts do not exist.
- While a server runs dcdc0b6, an acknowledgement also resolves its alarm and has no confirmation, and that server still
  omits a later location from the audit log.
- A Go console's note is refused without an event if another console has just added the 32nd.
- On a screen with room for one pinned alarm, a stream still keeps its button inactive. The Alarms tab is stable.

## Resolution

Acknowledge removed an alarm and its coordinates from every console, also in another district.

| Option | Verdict |
|---|---|
| A fifth state, `resolved` | Rejected. Programs and cached pages test `state == acknowledged` to stop the tone |
| Resolved unless a timestamp says that this release acknowledged it | Rejected. It infers a fact from wall clocks |
| **The acknowledgement stores `needs_resolution`** | Built. Whatever an earlier console, page or server writes lacks the flag, and so counts as resolved |

dcdc0b6's `Merge` drops unknown fields of a record, so an old hub would not pass on notes or resolutions. Hence the flag is
set only from cluster version 4. A resolution has the form of an acknowledgement, so it becomes void by the same code.
The page sends notes and resolutions through the HTTP API, which reports a refusal while the text is still in its field.

Checked once on real processes and Chromium: three dcdc0b6 servers upgraded one at a time, with a page of each release
acknowledging before, during and after. All five alarms kept their owners, and each event was listed once.

## Confirmation by a second site (K4)

Waiting for a second copy was rejected earlier: the last server could then acknowledge nothing. So the answer says how far it got.

| Option | Verdict |
|---|---|
| The accepting server stores the action on another site, and then marks it | Not built. If it crashes in between, the mark never comes |
| Each console counts the sites that report the action | Not built. The API of one server cannot, and a report precedes the fsync |
| **The action names its first site. A hub of another site confirms it after its own write** | Built. One more change per action. Hubs write identical confirmations, so they cause no further one |

Other servers confirm only in their sweep, once per minute, so that 1,000 servers do not all answer. The sites come from
the member table: `Sites()` omits failed servers, and would have made a lone survivor count as a one-site overlay.

## The audit log (audit-1)

The location was logged only if it arrived with the press. A page sends an acknowledgement to both gateways, and each gave it
its own time, so the content-derived IDs differed. The same held for presses and withdrawals.

| Option | Verdict |
|---|---|
| The client's time in the entry | Rejected. A clock at 1970 puts the entry beyond the retention |
| Wait for the record to converge, then log its time | Rejected. Both sides of a partition still log |
| **The archive lists one record per event, by an index of actor, action, target and detail** | Built. No stored record or transfer changes |

Entries that dcdc0b6 stored have no index, and are merged only within one page.

A wrong guess: hubs also logged every change that they learned, in case its server crashed before the archive's write. No
test failed without that, even with a crash 1 ms after the press, because an entry leaves for the archivists together with
the alarm. It was removed, since each hub repeated every commit.

## Pinned alarms in a stream

With the latest three pinned, each arrival moved all three, and a moved button is inactive for 0.7 s. Holding all rows would
hide a new alarm. Now the last row always has the latest, and the others change at most every 5 s.
Keeping the search of the alarm list across tabs was a wrong guess: an existing test showed that it hid seven open alarms.
