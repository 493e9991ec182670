# fix-171: a listener's only standby is a server that it cannot reach

Found by an independent tester (a model), area media. In a group of 125, a listener could not reach one of its two parents.
When the other crashed, it lost 1.5 to 2.7 s of a burst, or up to 7 s after a silence.

- **Cause.** A report of a silent parent only made the primary probe that server. It was alive, so the route kept it. A third parent came only from a third site.
  When a third site returned from a pause, the listener learned of it only at its periodic refresh.
- **Fix.** While a handset reports a silent parent, a route of two parents gets a third: another fan-out server, or else a live replica.
  Such a handset also gets a notice of each layout change that alters its route. The silent parent stays in the route, since its removal would end the report and bring it back.
- **Tests.** `TestListenerWithAnUnreachableParentSurvivesTheFailureOfTheOther` loses 1.44 to 2.02 s without the fix, and
  `TestListenerWithAnUnreachableParentSubscribesToAReturnedServer` about 2 s.
- **Failed attempt.** With a crash instead of the pause, the second test also passed without the fix.
- **Cost.** One more subscription for such a handset if fewer than three sites are live, and one refresh when a returning server changes its route. No format changes.
