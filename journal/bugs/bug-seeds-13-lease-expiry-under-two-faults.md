# seeds-13: `lease_expired` that the checker does not permit, under two overlapping faults

Session 2: a renewal is now repeated every 80 ms in the last 1.5 s of its lease, except toward a full link, and 4 of 300 seeds still expire. That part
stays open. The checker now permits an expiry within a pause of the talker of at least 4 s; this relaxes a rule, and awaits an independent review.

**Found by** the simulator, with seeds 1616469 and 1620288 at `4fcb03f7` (P3 `call_ended`). The causes differ.
Neither is a regression: both seeds pass before `700e4f0c`, but both scripted tests fail there as they do now.

## Seed 1620288: the controller's link and the talker's link are both degraded

- **Trace.** The last lease starts at 9.99 s. The controller's link degrades at 10.50 s, and its successor is elected at 11.76 s (compare K14).
  The talker's link degrades at 11.68 s. The successor grants three renewals between 12.05 s and 12.71 s, and none reaches the talker before the lease ends at 12.99 s.
- **Cause.** The retransmissions of a renewal back off regardless of the remaining lease, and from the sixth on each goes to one parent.
  The last second of the lease therefore had four attempts, 240 to 320 ms apart.
- **Test.** `TestHoldSurvivesLossyLinksOfItsControllerAndItsTalker`, expected to fail.
- **Tried, not kept.** Retransmit every 80 ms in the last 1.5 s of a lease. Expired holds in 600 seeds, with 40% loss in bursts of 3 and 200 ms of jitter:

| Lossy links | Before `700e4f0c` | Now | With the 80 ms interval |
|---|---|---|---|
| Controller | 0 | 0 | 0 |
| Talker | 1 | 1 | 0 |
| Controller, and talker 1 s later | 58 | 54 | 13 |

The change lengthens no lease, but it only lowers the rate. It also about triples the late retransmissions of every holder whose renewals are overdue,
which includes those of an overloaded server. That effect was not measured.

## Seed 1616469: the checker blames a failover for an expiry in a long pause

- **Trace.** The lease starts at 22.25 s. The controller is isolated at 22.81 s, and its successor wins a second term at 23.90 s and grants a renewal at 24.35 s.
  The talker is paused from 24.37 s, before that grant arrives, until 30.40 s.
- **Cause.** The product is right: no hold survives a pause of 6 s. The history dates the hold's end at the lease's deadline, 25.25 s, and `isHoldEndPermitted`
  counts only the 0.88 s of the pause that precede it, which is less than `minLeaseOutage`.
- **Test.** `TestCheckerPermitsExpiryInALongPauseThatBeginsDuringAFailover`, expected to fail. Without the pause, the hold survives with all of its 100 seeds.
- **Not tried.** The checker could permit an expiry within a pause that is longer than a lease. That relaxes a rule, so it needs an independent review.

## Session 3

In the last 1.5 s of a lease, a handset whose link drops datagrams sends each renewal to every parent. Expired holds in 1,200 seeds:

| Renewals go to every parent | Expired |
|---|---|
| Never | 20 |
| In the last 0.7 s | 12 |
| In the last 1.5 s | 1 |
| **In the last 1.5 s, if the link has lost datagrams and does not queue** | 5 |

Without that condition, a talker would triple the renewals in the queue of a stalled uplink. No finite lease survives every run of losses, so the rest is a rate and has no expected failure:
300 seeds would often have no expiry. The test's limit fell from 15 to 6 of 300.

## Session 4

`TestEveryHoldSurvivesLossyLinksOfItsControllerAndItsTalker` is the expected failure. It loses 55% instead of 40%, so that 6 of 300 holds expire and the search for one is short.

## Session 5

In the last second of a lease, a link that drops datagrams gets a renewal every 25 ms, unless its silences are mostly lateness. At 55% loss, 0 of 300 holds expire instead of 6.
The ordinary test now has that loss and permits 2, and the expected failure is gone. It costs up to 120 small datagrams per holder and overdue lease, instead of 38.
