package replica

import (
	"time"

	"ringtalk/internal/base/pacing"
)

// When a site returns, every range promotes its suspended voter, and a third of them return their leadership. No call
// waits for those steps, but each costs log entries, gossip, and an update of the range's streams on every server.
var (
	promotionPace = pacing.Pace{
		Priority: pacing.PriorityService, MinInterval: time.Millisecond, MaxInterval: 250 * time.Millisecond,
	}
	leadershipReturnPace = pacing.Pace{
		Priority: pacing.PriorityRedundancy, MinInterval: time.Millisecond, MaxInterval: time.Second,
	}
)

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
