# Alarms that cannot be hidden, and notices that cannot become false

This replaces the modal dialogs, the single alarm list and the stored notice texts of the earlier page entries.

## Problem

Used as a dispatcher would use it, the console hid new alarms in five ways: under a modal dialog, behind a native
`confirm()`, behind old search text, below the list's fold, and after an exception in any panel. In most of them the
sender read "shown on a console", because mounting a row counted as showing it.

## Alarms

Only the chosen options and the one marked "built" were implemented. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Repeat the alarms inside each modal dialog | Two lists to keep true, and Talk stays blocked |
| Close dialogs and clear the search on each alarm | Discards the incident that is being opened for the previous alarm |
| Newest first | Every arrival moves every row, so in a surge no button is ever still for the required 0.7 s |
| Pin the latest, with the scrolling list above the tabs on every screen (built) | At 375x553 with 14 alarms the list showed only its search box, and the tab's content had no height |
| **Pin the latest one to three; the list is a tab where it does not fit; dialogs replace only the tabs** | Passes hit tests at six screen sizes from 360x640 and 844x340 up |

An `IntersectionObserver` on the sender's name decides "shown". Of 15 simultaneous alarms a 1440x860 console shows
five, so ten senders truthfully keep "no dispatcher has seen it", and the heading counts them.

## Notices

A stored sentence goes stale: "no longer in north" survived being added again. The account now stores the fact (previous
group and cause), and the sentence is derived from it and from the present groups and press.

The floor's reason `revoked` covers both a dispatcher's action and a lost permission. Splitting it in the controller
would be exact, but `docs/floor.md` promises that meaning to Go programs and SIP phones. The page says "the floor was
revoked", and names a dispatcher only if it is still a member that may talk 2 s later.

## Tiles without a majority

A membership is committed in the group's range and copied to the handset's range later. The console used to wait for the
copy. It now applies what the admin API confirmed, since joining needs only the group's range. If someone else reverts
the change, the profile never shows it, so it is dropped 30 s after the profile first advances.

## Dates

`datetime-local` accepts six-digit years, on which `toISOString` threw, reports a partial entry as empty, which searched
everything, and cannot express a whole day. A text field with one parser has none of these faults.

## Session 1: statements, receive-only groups and small screens

Open: a page that opens a link of dcdc0b6's enrollment while offline still shows the sign-in form until the attempt
fails, because that account has no stored code. On a screen with room for one notice, an undismissed "Talk now goes
to" hides "Alarm acknowledged" behind **+1**; its tone plays.

- An alarm's state is current only while a usable gateway has reported it. "Online" was not enough after a reload.
- A burst's time follows from its first frame's expiry, which is on the gateway's clock. A frozen page reads its messages late.
- An emergency moves Talk out of a receive-only group, instead of borrowing another group for one burst, so that the
  crew hears the answer. `Press` with an explicit group is not redirected: a program that filters events by group would
  hold a floor without knowing. `PressEmergency` returns the group.
- The SIP gateway first moved a call once, at its first profile. A test under the race detector then failed, most likely
  because that profile lacked the group. The move is now retried after each event while the alarm is open.
- At 568x320 a notice in one column wrapped to 11 lines. It now spans both columns.
