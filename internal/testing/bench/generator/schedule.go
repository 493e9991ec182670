package generator

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/testing/workload"
)

// step is one action of a user.
type step struct {
	at  time.Duration
	run func()
}

func (s *shard) planStarts(rampDuration time.Duration) []step {
	var steps []step
	for order, handset := range s.handsets {
		if handset.plan.StartAt == workload.BeforeStart {
			steps = append(steps, step{
				rampDuration * time.Duration(order) / time.Duration(len(s.handsets)), handset.start,
			})
		}
	}
	return steps
}

// planLoad returns each shard's steps. Those at the same time keep the order start, join, press.
func (g *Generator) planLoad() map[*shard][]step {
	plan := g.config.Plan
	schedules := map[*shard][]step{}
	addStep := func(handset *simulatedHandset, at time.Duration, run func()) {
		if handset != nil && at >= 0 && at <= plan.Workload.Duration.Duration() {
			schedules[handset.shard] = append(schedules[handset.shard], step{at, run})
		}
	}
	for _, index := range g.config.Handsets {
		handset := g.handsets[index]
		addStep(handset, handset.plan.StartAt, handset.start)
		for _, membership := range handset.memberships {
			addStep(handset, membership.plan.JoinAt, membership.requestJoin)
		}
	}
	for _, press := range plan.Presses {
		handset := g.handsets[press.Handset]
		addStep(handset, press.At, func() { handset.executePress(press) })
	}
	for _, call := range plan.Calls {
		handset := g.handsets[call.Caller]
		addStep(handset, call.At, func() { handset.executeCall(call) })
	}
	for _, departure := range plan.Departures {
		handset := g.handsets[departure.Handset]
		addStep(handset, departure.At, func() { handset.depart(departure.Action) })
	}
	for _, steps := range schedules {
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	}
	return schedules
}
