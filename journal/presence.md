# Presence

Session 1.

## Open

- A Go handset without coverage counts as listening for up to 15 s, and a page for up to 7 s. The report gives the age of
  the last contact. A lower bound needs more refreshes, or a probe for each query.
- A gateway closes a silent page after 15 s, so `suspended` turns into `offline`, without an age. Servers forget a
  closed session; the stored connections of `handset show` could supply "offline since".
- A lost Unsubscribe leaves a member `listening` for up to 15 s, and then `offline` until its next registration.
- A connected member whose own record does not have the membership yet is `offline` unless it has subscribed.
- Each query asks every server, as it did before. The totals of an order for 2,000 members may want only the group's
  tree and the members' ranges.

## Problem

A member list showed "connected" for anyone who was registered, also on another group. An incident counted every
subscription as reached, also that of a gateway whose page was muted or frozen. Both were found by using the product as
a dispatcher, and `web/e2e/presence.test.ts` repeats the steps.

## Options

| Option | Steady load | Verdict |
|---|---|---|
| A presence heartbeat | One more exchange per handset and interval | Rejected without building: the refreshes already carry the facts |
| The registration lists the joined groups | Up to 200 names per refresh | Rejected without building: it says what a handset intends, not what a server admitted |
| A muted page unsubscribes | None | Rejected without building: it could not show who is talking, nor give a reason |
| A `UserReport` in Subscribe and RegistrationRequest, merged for each query | No packet; at most 9 bytes in a gateway's refreshes, none in a Go handset's | Built |

A change of state costs one registration and one Subscribe per parent and group, on each of a page's two gateways.

## Decisions

- The report is per subscription, so that one SIP call on hold does not mute the account's other calls, and two tabs
  merge correctly: any session that listens counts.
- A standby gateway is pinged every 8 s and the primary every 4 s. If the best state won, the standby would hide a
  freeze for 4 s more. Its evidence therefore counts only if there is no other.
- Silence alone cannot tell a frozen page from a dead zone. A browser answers a WebSocket ping without running the page,
  so the gateway sends one when a ping is overdue. Chromium does this while its debugger pauses the page. No phone was tried.
  In one run, after a rolling upgrade from dcdc0b6, `incident show` reported a frozen page of that release after 6.1 s.
- A registration is timely for 23 s and a subscription for 15 s. In between, a handset without coverage would be "on
  another group". An overdue subscription therefore overrides a registration that is not clearly newer.

## Session 3: the previous release

A server of dcdc0b6 keeps a crashed handset's registration for 40 s and does not say its age, which read as `other_group`. That is now `unknown`.
Neither such a server nor such a page says whether the sound is on. A state of its own would have counted nobody as reached during an upgrade, so those
members stay `listening`, with `is_sound_unknown`. A page's hello now says that it states its output.
