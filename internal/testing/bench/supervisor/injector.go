package supervisor

import (
	"context"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/bench/runclock"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// Injection is one host's part of a fault.
type Injection struct {
	FaultIndex int      `json:"fault_index"`
	Targets    []string `json:"targets"`
	// Start precedes the first effect of the fault. From Applied on it affects all targets.
	Start   history.Time `json:"t"`
	Applied history.Time `json:"applied_t"`
	// End is zero if the fault did not end.
	End history.Time `json:"end_t"`
	// NoQuorumGroup names the group whose majority the fault removes, if that is certain.
	NoQuorumGroup string `json:"no_quorum_group,omitempty"`
	// Error says why the fault could not be carried out.
	Error string `json:"error,omitempty"`
}

// injector carries out one fault.
type injector struct {
	*Supervisor
	clock  runclock.Clock
	fault  workload.Fault
	result Injection
}

func (i *injector) run(ctx context.Context) {
	inject := i.impairServers
	if i.fault.Action == workload.ActionAdd {
		inject = i.addServers
	}
	switch err := inject(ctx); {
	case err != nil && ctx.Err() != nil:
		i.config.Logf("%s did not end before the run", i.fault.Describe(i.result.Targets))
	case err != nil:
		i.result.Error = err.Error()
		i.config.Logf("%s failed: %v", i.fault.Describe(i.result.Targets), err)
	case i.result.End != 0:
		i.config.Logf("%s ended", i.fault.Describe(i.result.Targets))
	}
}

func (i *injector) impairServers(ctx context.Context) error {
	if !i.clock.SleepUntil(ctx, i.fault.At.Duration()-i.config.SelectionLead) {
		return nil
	}
	servers, names, err := i.acquireTargets(ctx)
	if len(servers) == 0 {
		return err
	}
	if i.fault.Action == workload.ActionStall {
		i.stallServers(ctx, servers)
		return nil
	}
	endAt := i.clock.ReadPlanTime() + i.fault.Duration.Duration()
	i.recordStart()
	err = applyToServers(servers, func(server *localcluster.Server) error { return i.applyAction(ctx, server, names) })
	i.result.Applied = i.clock.ReadHistoryTime()
	action := i.fault.Action
	isTemporary := i.fault.Duration > 0 || action == workload.ActionWipe || action == workload.ActionRollback
	switch {
	case err != nil:
	case action == workload.ActionDrain:
		i.result.End = i.result.Applied
	case isTemporary && i.clock.SleepUntil(ctx, endAt):
		i.result.End = i.clock.ReadHistoryTime()
		err = applyToServers(servers, func(server *localcluster.Server) error { return i.revertAction(ctx, server) })
	}
	return err
}

func (i *injector) recordStart() {
	i.config.Logf("%s", i.fault.Describe(i.result.Targets))
	i.result.Start = i.clock.ReadHistoryTime()
}

// acquireLocalServers returns the named servers that run on this host and are under no other fault.
// A stall leaves its targets available to other faults.
func (i *injector) acquireLocalServers(names []string) []*localcluster.Server {
	var servers []*localcluster.Server
	for _, name := range names {
		server := i.config.Cluster.GetServer(name)
		if server == nil || server.ProcessID() == 0 {
			continue
		}
		isTaken := i.isImpaired(name)
		if i.fault.Action != workload.ActionStall {
			_, isTaken = i.impaired.LoadOrStore(name, i.fault.Action)
		}
		if !isTaken {
			servers, i.result.Targets = append(servers, server), append(i.result.Targets, name)
		}
	}
	return servers
}

func (i *injector) applyAction(ctx context.Context, server *localcluster.Server, allTargets []string) error {
	i.measureProcess(server) // The CPU time of a process cannot be read after its exit.
	switch i.fault.Action {
	case workload.ActionPause:
		return server.Pause()
	case workload.ActionIsolate:
		if i.fault.Target == workload.TargetSite {
			return server.Isolate(ctx, allTargets...)
		}
		return server.Isolate(ctx)
	case workload.ActionDrain:
		return server.Drain(ctx)
	case workload.ActionWipe:
		return server.Wipe()
	case workload.ActionRollback:
		return server.Rollback()
	default:
		server.Kill()
		return nil
	}
}

func (i *injector) revertAction(ctx context.Context, server *localcluster.Server) error {
	defer i.impaired.Delete(server.Name)
	switch i.fault.Action {
	case workload.ActionPause:
		return server.Resume()
	case workload.ActionIsolate:
		return server.Heal(ctx)
	default:
		return server.Start()
	}
}
