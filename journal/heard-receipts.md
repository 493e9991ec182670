# Receipts state the tokens of each join

Session 1.

## Still open

- A member that is added during a burst, and joins just as it ends, stays `unknown` (the model's seeds 17 and 906).
- After 256 further joins, `EventBurstMissed` can say `offline` instead of `other_group` (heard-6). So can a wrong wall clock of the handset, if no replica states the burst's age.
- Audio does not wait for the receipt store. A crash between a burst's first frame and the end of that write, or with a store that refuses writes,
  gives `offline` for a burst of which some was played and never reported. Only blocking playout, or a lease that is written ahead, would close that.
- Dates still select the joins that overlap a burst. A step of the clocks gives `unknown`, unless it happened while every store was down (K16).
- A join whose report no store has is invisible until its handset returns (heard-5). See "Session 3" for why that is no `unknown`.
- Two runs that each played a part of one burst give `unknown`. Their counts cannot be added, because two instances of a handset can run at once.
- A gateway ends the join of a silent page when it drops the socket. The bursts that it forwarded until then are `unknown` unless the page reports them, which a removed member cannot.
- A gateway notices a frozen page after up to 6 s, and the bursts until then are `unknown` until the page runs again. The page then compares the burst's date with its own clock to say `suspended`.
- `mayPrecedeRun` still guesses by dates, but now only whether a count is sent as exact or as a lower bound. Once no version 3 server remains,
  every count before the run's first live burst can be a bound, which the servers resolve.

## Problem

`heard` had 27 bug files. The servers compared dated states (joined, left, closed) with the dates of bursts, and a run that was given `ReportMissedAfter`
sent exact counts for bursts of which it knew nothing. Each rule that fixed one case broke another: see `bugs/bug-use-6-fix-201-heard-1-bursts-of-an-earlier-run.md`.
The missing fact was which tokens an earlier run, or an ended join, could have played.

## Design

| Change | Gain by itself |
|---|---|
| A join has an ID, and its receipts bound its tokens | Replaces the list query around each join and leave, and the page's part in it |
| The end of a join is dated at its last known contact | It is the last state before every burst that the join missed, so the stores' existing query finds it (heard-2) |
| A lower bound names its run and latest join, and is exact if no other join may have played | A member that is removed, leaves or closes during a burst has a definite answer (fix-203) |
| A run saves the receipts that are due if it ends at once | The next run sends them (heard-3), also a "played live" that no server had yet |
| A run sends only lower bounds for earlier bursts | heard-1 and fix-201 |
| The page stores a burst before its first frame, and says when it closes | A crashed or closed page has definite answers |
| A gateway ends its own join when the socket closes, dated before any successor's can have begun | A page that is killed or without coverage is `offline` before it returns |
| The directory says who had no certificate | No hedge about a member without a device |

The cost is two small writes per burst on a handset with a store, and up to two more receipts per join.
Version 3 servers drop the tokens and ignore the new types, so during an upgrade they answer as before, or `unknown`.

## Options that lost

- **Dating the end of a join when it is reported.** Every query would have to read all later hours of a group's states.
- **Listing tokens to a former member.** The handset would send one receipt per burst, without a bound, also for the bursts after its removal.
- **A periodic checkpoint of the time.** It writes on an idle handset, and still leaves the bursts of the last period unknown.
- **Tokens without dates.** A group that was never joined, and every version 3 handset, has no token to state.

## What the model found

`TestHeardAgreesWithAModelOfTheListener` changes a listener's coverage, selection, membership and process at random. After the known cases had passed, it failed in 11 of 60 seeds,
and later in about 1 of 15. With these fixes 450 seeds pass (`-heard-seeds`).

- The end of a short join was dated after the burst's window, so its tokens were not read. The start is now repeated with them.
- A member that was added during a burst and crashed was `not_member` with 0 frames.
- Bursts that a rejoin without coverage missed were `other_group`, also in `EventBurstMissed`. So was one whose token a refresh had named just before a leave.
- A closing handset reported a leave first, which made the next 40 ms `other_group`.

Chromium found one more: a page changes its primary gateway with its selection, and the join of the previous one stayed open. That made 5 of 12 answers `unknown`, and none once a gateway ends its join when it becomes a standby.

A first rule said "had not enrolled" of every member without a certificate in the directory. The random scenarios refuted it at once: their certificates come from the CA key.
So a member that was never added as a handset stays `unknown`.

## The talker's notice (talker-1)

`EventLiveLost` means that no confirmation arrived in time. A controller can crash after it has forwarded the frames, and a dead downlink hides a working uplink,
so a talker can never prove the loss. The page now says "may not all have gone out live", and `heard` has the fact.

## Random seeds after the change

Of 7,063 seeds from 4,100,000, six gave a wrong count, where 34,000 seeds had had one failure of P7 before this design.
In four, a second run had played the rest of a burst, but its join was dated after the burst, so the first run's bound counted as exact.
A count from another run now prevents that. 
Session 2: in the other two (heard-4), a wrong clock dated the burst an hour late. The join of a restarted handset then seemed to precede the burst, and hid the crashed
run's. A join now states the token that its first reply showed as granted; if that contradicts the dates, the answer is `unknown`. Only a reply within 5 s counts,
or every join without coverage would have turned `offline` into `unknown`. A burst that is dated too early has no such check (K16).

Another 22 failed only because the simulator recorded no restriction for a forced recovery, which now ends presses with `restored`.

A handset that is revoked just after a burst cannot report its last join, so its silence proves nothing. That fixed three of four such seeds. In the fourth (7106073 at 02c61b46),
a removed member played one buffered frame after its count. A run that starts during a burst now says `offline` of its start, not `other_group`.

## Session 3: facts in place of dates

The two seeds that the last session attributed to an unreported join had other causes.

| Seed or case | Cause | Change |
|---|---|---|
| 8213427 | The join was reported, but steps of the servers' and the handset's clocks dated every copy an hour or two away. The first run's lower bound then counted as exact | A run saves a `JOINED` with the token of each burst that it has not counted. The stores file that by token, so no clock can hide it |
| 7106073 (at 02c61b46) | The talker had stalled, so the last frame of a batch expired 115 ms later than its first implied. The count left before that frame was played | The end of the playout follows from the last frame of each batch |
| 7108090, 7303179 (at 02c61b46) | A revocation just after the burst, which session 2 fixed; only the first of two runs is among the states, as in 8213427 | |
| K16 | A step of most clocks reorders the dates | Each store keeps the dates within a minute of its steps, and returns them. If the burst or a deciding state has such a date, the answer is `unknown` |
| A leave and a join in one millisecond | Equal dates | Every state names the run's latest join, whose number decides |

The random scenarios had excused every dated answer after a step of a clock. That exception is gone.

**A join that no store has.** A handset sends its join to all parents with the first audio, and saves it. It is missing only if those
datagrams are lost or those servers crash within 3 s, and the handset then stays away. The stores cannot tell that from a handset that is simply off.
`unknown` for every absent handset would end the main use of `heard`, and a write before each subscription would add a commit in two sites to
every join. Neither was built; the case stays a known issue.

**K25** has no exact solution: a registrar that fails may or may not have counted its last report. Counting only after the handset's confirmation
would lose that report instead. `handset_bursts_inherited_total` now bounds the excess.

**Seed 9413961** (at 0e30c2d4): `offline` for a handset that had played the burst. Three of four servers had wrong clocks: -1 h, -1 h, 0 and +1 h. With an even count the median is an interval, in which
each server takes its own clock. So the controller, which had restarted with an empty disk, dated the burst an hour earlier than the other servers dated the join, and no server had observed a step. The
answering server took the burst for an hour old, and did not wait for the receipt. A store now also returns the dates between the two middle clocks as ambiguous while those differ, which can only turn
an answer into `unknown`. That covers the present minute on both clocks, in which a handset with coverage reports. An older burst of a handset that has not reported it stays in K16. Not built: an interval back to the start of the
run, which would make every dated answer `unknown` on two servers whose clocks differ by 2 s.

**Seed 9370387** (at 4f858a84): an order's status had none of three stored acknowledgements, and was not partial. A cut-off store had put the second copy on a
server that joined beyond the partition, and both then failed. One failed store had counted as harmless, since its partner would answer. An order's status is
now partial if a silent store had not failed before the order. `heard` keeps the old rule, or one lost server would make all earlier answers `unknown`.

## Session 4

**A join that no store has** is heard-5, with a test that is expected to fail: the listener and every server crash within 3 s of the join. Answering `unknown` for each absent
handset whenever a server has crashed near the burst was rejected. It would remove the main answer during every failover, and still miss the lost datagrams.

**Seed 9800775** passes at b532a367, and at de286283, which recorded it. So it could not be traced.

**Seeds 11300635 and 11301447** (2 of 2,500, near ac8d6abc) said `offline` of a listener that had played the whole burst. A burst is dated at its grant, and its end was that date plus its
frames. Elections had delayed the first frames by 6 s and more, so the listener's join lay after the supposed end, and its count was not yet stored although the burst seemed old.
The replica now stores when it last accepted a frame in time. Without that date, `heard` reads the joins of a further minute. Using the end of the hold at the other replicas was rejected:
a lagging replica would date it late, and the same end decides whether a new device may fetch the burst.

**The model's seeds 131 and 369** (2 of 600 at b532a367) said `offline` for `other_group`. After a new membership a handset reports the bursts before its join, and it remembered only the latest period
in which it was not joined. It now keeps the last eight, and 1,000 seeds give no false answer. Seeds 17 and 906 still fail the model's other check: they say `unknown` for a member that
joins in the last moment of a burst that began before its membership, although the handset could say that it played nothing.

**Discarded periods.** The ninth join made `heard` say `offline` again. The count of a burst that precedes the retained periods is now a lower bound, so the servers take the reason from the
stored joins, as for an earlier run. With no period retained at all, 400 seeds of the model gave no false answer, so the limit (now 256) matters only to the event's reason.
A probe found a second cause, with only two joins: a replica no longer states the age of a burst of 200 s ago, and the handset used the date only within 4 s of its join. It now also uses the
date for a token that precedes its last leave, and sends that count as a lower bound too. 1,000 seeds give no false answer; 17 and 906 stay `unknown`.

**The wording of heard-5.** Each answer that follows from stored joins, and not from a count, now says "unless a later report is missing", and the console totals those as "absent by their last report".
The outcome is unchanged, because programs read it and `unknown` would hide every absent member. So heard-5 keeps its test.
