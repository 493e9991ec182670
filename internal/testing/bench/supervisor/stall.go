package supervisor

import (
	"context"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/workload"
)

// stallServers stops and continues each of servers on its own schedule, until the fault or ctx ends.
func (i *injector) stallServers(ctx context.Context, servers []*localcluster.Server) {
	i.recordStart()
	i.result.Applied = i.result.Start
	start := i.clock.ReadPlanTime()
	end := workload.Never
	if i.fault.Duration > 0 {
		end = start + i.fault.Duration.Duration()
	}
	_ = applyToServers(servers, func(server *localcluster.Server) error {
		stalls := i.config.Plan.NewStalls(i.result.FaultIndex, server.Name)
		next := stalls.FindNext(0)
		for i.clock.SleepUntil(ctx, min(start+next.Start, end)) && start+next.Start < end {
			// The signals fail only while another fault has stopped the process.
			if server.Pause() == nil {
				i.clock.SleepUntil(ctx, min(start+next.End, end))
				_ = server.Resume()
			}
			next = stalls.FindNext(next.End)
		}
		return nil
	})
	if ctx.Err() == nil {
		i.result.End = i.clock.ReadHistoryTime()
	}
}
