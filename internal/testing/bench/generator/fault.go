package generator

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// handsetFault is a fault of the workload whose targets are handsets.
type handsetFault struct {
	workload.Fault
	index       int
	targetCount atomic.Int64
	// talkers is nil unless the target is workload.TargetTalker.
	talkers *talkerSelector
}

func planHandsetFaults(plan *workload.Plan) []*handsetFault {
	var faults []*handsetFault
	for index, planned := range plan.Workload.Faults {
		if !planned.AffectsHandsets() {
			continue
		}
		fault := &handsetFault{Fault: planned, index: index}
		if planned.Target == workload.TargetTalker {
			fault.talkers = newTalkerSelector(plan.Groups[plan.FindBusiestGroup(planned.At.Duration())].Name,
				planned.Count)
		}
		faults = append(faults, fault)
	}
	return faults
}

func (g *Generator) runFault(ctx context.Context, fault *handsetFault) {
	if fault.talkers != nil {
		g.runTalkerFault(ctx, fault)
	} else if g.clock.SleepUntil(ctx, fault.At.Duration()) {
		g.injectFault(ctx, fault, g.selectTargets(fault))
	}
}

func (g *Generator) runTalkerFault(ctx context.Context, fault *handsetFault) {
	var injections sync.WaitGroup
	defer injections.Wait()
	fault.talkers.arm(g.clock.ConvertPlanTime(fault.At.Duration()))
	loadEnded := time.After(g.config.Plan.Workload.Duration.Duration() - g.clock.ReadPlanTime())
	for {
		select {
		case talker := <-fault.talkers.selected:
			injections.Go(func() {
				if g.config.HostCount > 1 {
					time.Sleep(talkerAnnouncementDelay)
				}
				g.injectFault(ctx, fault, []*simulatedHandset{talker})
			})
		case <-loadEnded:
			return
		case <-ctx.Done():
			return
		}
	}
}

// injectFault applies fault to targets, reverts it after its duration and records it.
func (g *Generator) injectFault(ctx context.Context, fault *handsetFault, targets []*simulatedHandset) {
	if len(targets) == 0 {
		return
	}
	fault.targetCount.Add(int64(len(targets)))
	record := history.Record{Type: history.TypeFault, Time: g.clock.ReadHistoryTime(), Action: string(fault.Action)}
	for _, target := range targets {
		record.Targets = append(record.Targets, target.plan.Name)
	}
	g.config.Logf("%s", fault.Describe(record.Targets))
	endAt := g.clock.ReadPlanTime() + fault.Duration.Duration()
	isTemporary := fault.Duration > 0 && endAt <= g.config.Plan.Workload.GetFinishDeadline()
	if fault.Action == workload.ActionStallLink {
		record.Time = g.holdLinks(targets, fault.Duration.Duration())
		record.EndTime = record.Time + history.ConvertDuration(fault.Duration.Duration())
		g.config.History.Add(&record)
		g.clock.SleepUntil(ctx, min(endAt, g.config.Plan.Workload.GetFinishDeadline()))
		return
	}
	apply, revert := selectOperations(fault.Fault, isTemporary)
	g.applyToHandsets(targets, apply)
	if revert != nil && isTemporary && g.clock.SleepUntil(ctx, endAt) {
		g.applyToHandsets(targets, revert)
		record.EndTime = g.clock.ReadHistoryTime()
	}
	g.config.History.Add(&record)
}

// holdLinks stalls the links of targets for duration, and returns the start. The checker's oracle takes the recorded
// period as exact, so it must not include the waits for an event loop that is late.
func (g *Generator) holdLinks(targets []*simulatedHandset, duration time.Duration) history.Time {
	readPeriod := sync.OnceValues(func() (history.Time, time.Duration) {
		return g.clock.ReadHistoryTime(), time.Duration(client.Now()) + duration
	})
	g.callShards(func(s *shard) {
		for _, target := range targets {
			if target.shard == s {
				_, end := readPeriod()
				target.link.access.HoldUntil(end)
			}
		}
	})
	start, _ := readPeriod()
	return start
}

func selectOperations(fault workload.Fault, isTemporary bool) (apply, revert func(*simulatedHandset)) {
	switch action := fault.Action; {
	case action == workload.ActionPause && isTemporary:
		return (*simulatedHandset).pause, (*simulatedHandset).resume
	case action == workload.ActionKill, action == workload.ActionPause: // To peers, an endless pause is a kill.
		return (*simulatedHandset).kill, (*simulatedHandset).restart
	case action == workload.ActionDrain:
		return (*simulatedHandset).drain, nil
	case action == workload.ActionRoam:
		return (*simulatedHandset).roam, nil
	default:
		return func(h *simulatedHandset) { h.impairRelay(action) }, (*simulatedHandset).restoreRelay
	}
}

func (h *simulatedHandset) impairRelay(action workload.Action) {
	if h.udp != nil { // A page relays nothing.
		random := rand.New(rand.NewPCG(uint64(h.shard.generator.config.Plan.Workload.Seed), uint64(h.index)))
		h.udp.parts.Core.SetRelayFilter(workload.NewRelayFilter(action, random, h.CallAfter))
	}
}

func (h *simulatedHandset) restoreRelay() {
	if h.udp != nil {
		h.udp.parts.Core.SetRelayFilter(nil)
	}
}

func (g *Generator) applyToHandsets(targets []*simulatedHandset, operation func(*simulatedHandset)) {
	// A call per handset keeps the loops on schedule while thousands of handsets restart.
	var calls sync.WaitGroup
	for _, shard := range g.shards {
		calls.Go(func() {
			for _, target := range targets {
				if target.shard == shard {
					shard.call(func() { operation(target) })
				}
			}
		})
	}
	calls.Wait()
}
