package replica

import (
	"time"

	"ringtalk/internal/base/pacing"
)

// When a site returns, a third of the ranges return their leadership. No call waits for that, but each transfer costs log
// entries, gossip, and an update of the range's streams on every server. Promotions have no pace, because a range with
// two voters survives no failure.
var leadershipReturnPace = pacing.Pace{
	Priority: pacing.PriorityRedundancy, MinInterval: time.Millisecond, MaxInterval: time.Second,
}

// isStepDue spaces the optional steps of all ranges that the server leads, while calls need its processors. If
// it refuses, it schedules another attempt.
func (r *Range) isStepDue(pace pacing.Pace) bool {
	h, delay := r.host, r.host.env.Scheduler.ContentionDelay()
	if delay > pacing.MaxFreeDelay && h.env.Scheduler.Since(h.optionalStepAt) < pace.ComputeInterval(delay) {
		r.scheduleHandoffStep(h.env.AddJitter(handoffPollInterval))
		return false
	}
	return true
}
