package bench

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"ringtalk/internal/testing/processusage"
)

// idleMargin separates the idle measurement from the set-up and from the load.
const idleMargin = 500 * time.Millisecond

// getIdleStart returns the plan time by which the set-up must be complete. It leaves every initial
// member more than the 1 s after which it is expected to hear a burst.
func (h *host) getIdleStart() time.Duration {
	return -h.plan.Workload.IdleDuration.Duration() - 2*idleMargin
}

// runLoad runs this host's roles through the idle period and the load.
func (h *host) runLoad(ctx context.Context) {
	h.logf("measuring idle cost; the load starts in %.1f s", -h.clock.ReadPlanTime().Seconds())
	if h.generator != nil {
		h.generator.StartLinkSchedules(h.clock.LoadStart.Add(-h.plan.Workload.IdleDuration.Duration()))
	}
	for _, planTime := range []time.Duration{h.getIdleStart() + idleMargin, -idleMargin} {
		h.clock.SleepUntil(ctx, planTime)
		h.result.IdleSample = h.takeSample(ctx)
	}
	h.result.LoadStart = h.clock.ConvertPlanTime(0)
	var roles sync.WaitGroup
	if h.generator != nil {
		roles.Go(func() { h.result.Generator = h.generator.Run(ctx, h.clock.LoadStart) })
	}
	if h.supervisor != nil {
		roles.Go(func() { h.result.Injections = h.supervisor.RunFaults(ctx, h.clock) })
	}
	for _, group := range h.plan.Groups {
		if group.IsIncident && h.isCoordinator() {
			observation := newIncidentObservation(group.Name)
			h.result.Incidents = append(h.result.Incidents, observation)
			roles.Go(func() { h.runIncident(ctx, group, observation) })
		}
	}
	h.sampleLoad(ctx)
	h.logf("letting open requests and faults end")
	roles.Wait()
}

func (h *host) sampleLoad(ctx context.Context) {
	const maxProgressLines = 30
	duration := h.plan.Workload.Duration.Duration()
	lastSecond := int(math.Ceil(duration.Seconds()))
	progressInterval := min((lastSecond+maxProgressLines-1)/maxProgressLines, 10)
	for second := range lastSecond + 1 {
		if !h.clock.SleepUntil(ctx, min(time.Duration(second)*time.Second, duration)) {
			return
		}
		h.result.Samples = append(h.result.Samples, h.takeSample(ctx))
		if second > 0 && second%progressInterval == 0 {
			h.printProgress(second, lastSecond)
		}
	}
}

func (h *host) takeSample(ctx context.Context) (sample hostSample) {
	if h.generator != nil {
		sample.Handsets = h.generator.ReadCounters()
		usage, _ := processusage.Read(os.Getpid()) // The process exists.
		sample.GeneratorCPUTime = usage.CPUTime
	}
	if h.supervisor != nil {
		sample.Servers = h.supervisor.SampleServers(ctx)
	}
	return sample
}

func (h *host) printProgress(second, lastSecond int) {
	point := buildTimelinePoint([]*hostResult{&h.result}, second)
	line := fmt.Sprintf("%d/%d s:", second, lastSecond)
	if h.generator != nil {
		line += fmt.Sprintf("  %d listener-frames/s  %d grants/s  %d not joined  generator %.2f cores",
			point.ListenerFrames, point.Grants, point.UnjoinedMemberships, point.GeneratorCPUSeconds)
	}
	if h.supervisor != nil {
		line += fmt.Sprintf("  servers %.2f cores  %d ranges in handoff",
			point.ServerCPUSeconds, len(point.handoffRanges))
	}
	h.logf("%s", line)
}
