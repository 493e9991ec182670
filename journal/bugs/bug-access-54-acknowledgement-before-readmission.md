# access-54: an acknowledgement without access applied after readmission

- **Found by** an independent tester (a model), in access control. The [first fix](bug-access-54-leads.md) covered only a console that knew of its refusal.
- **Cause.** A console repeats an acknowledgement, and a server judged it by the time of its arrival.
- **Fix.** `AlarmAction.made_at` has the console's monotonic time. A server converts it with the session's clock bounds, and returns the action if a
  restriction was in effect then. The console discards it, and the alarm stays open. A further acknowledgement has its own time.
- **Test.** `TestAcknowledgementWithoutAccessDoesNotApplyAfterReadmission`, which failed before. It also requires that those from before and after the restriction apply.
- **Cost.** One field, which earlier servers ignore and earlier consoles omit. The restriction's ends are as exact as the servers' wall clocks.
