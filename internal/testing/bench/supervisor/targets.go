package supervisor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/bench/adminpool"
	"ringtalk/internal/testing/workload"
)

const (
	selectionTimeout       = 5 * time.Second
	selectionRetryInterval = 100 * time.Millisecond
)

// acquireTargets returns the local targets at the time of the fault. A host that has all servers
// selects again if it gets none, as during an election or when another fault took the same server.
func (i *injector) acquireTargets(ctx context.Context) (local []*localcluster.Server, allNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
	defer cancel()
	for {
		if allNames, err = i.selectTargets(ctx); err != nil {
			return nil, nil, fmt.Errorf("select targets: %w", err)
		}
		i.clock.SleepUntil(ctx, i.fault.At.Duration())
		local = i.acquireLocalServers(allNames)
		if len(local) > 0 || i.config.SelectionLead > 0 || !clock.Sleep(ctx, selectionRetryInterval) {
			return local, allNames, nil
		}
	}
}

// selectTargets returns the names of the fault's targets on all hosts.
func (i *injector) selectTargets(ctx context.Context) ([]string, error) {
	plan := i.config.Plan
	random := plan.NewFaultRandom(i.result.FaultIndex)
	sites := random.Perm(min(plan.Workload.Sites, plan.Workload.Servers))
	var shuffled []string
	for _, index := range random.Perm(len(plan.Servers)) {
		server := plan.Servers[index]
		isStarted := server.AddedByFault < 0 || plan.Workload.Faults[server.AddedByFault].At < i.fault.At
		isInTargetSite := slices.Contains(takeFirst(sites, i.fault.Count), server.Site)
		if isStarted && (i.fault.Target != workload.TargetSite || isInTargetSite) {
			shuffled = append(shuffled, server.Name)
		}
	}
	switch i.fault.Target {
	case workload.TargetSite, workload.TargetAll:
		return shuffled, nil
	case workload.TargetRandom:
		return i.selectWorkingServers(ctx, shuffled), nil
	default:
		return i.selectGroupServers(ctx, shuffled)
	}
}

// selectWorkingServers returns the first candidates that are active and reachable.
func (i *injector) selectWorkingServers(ctx context.Context, candidates []string) []string {
	var selected []string
	for len(selected) < i.fault.Count && len(candidates) > 0 {
		batch := takeFirst(candidates, i.fault.Count-len(selected))
		candidates = candidates[len(batch):]
		var mutex sync.Mutex
		var group sync.WaitGroup
		for _, name := range batch {
			group.Go(func() {
				if i.isWorking(ctx, name) {
					mutex.Lock()
					defer mutex.Unlock()
					selected = append(selected, name)
				}
			})
		}
		group.Wait()
	}
	return selected
}

func (i *injector) isWorking(ctx context.Context, name string) bool {
	if server := i.config.Cluster.GetServer(name); server != nil {
		return server.ProcessID() != 0 && !i.isImpaired(name)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := adminpool.Query(ctx, i.config.Admin, name, (*admin.Client).GetServerStatus)
	return err == nil && status.IsReachable && status.State == "active"
}

func (i *injector) selectGroupServers(ctx context.Context, shuffled []string) ([]string, error) {
	groupName := i.config.Plan.Groups[i.config.Plan.FindBusiestGroup(i.fault.At.Duration())].Name
	group, err := adminpool.Query(ctx, i.config.Admin, groupName, (*admin.Client).ShowGroupTree)
	if err != nil {
		return nil, err
	}
	isMoving := len(group.Range.Learners)+len(group.Range.To) > 0
	if i.fault.Target == workload.TargetMajority && i.fault.Action != workload.ActionDrain && !isMoving {
		i.result.NoQuorumGroup = groupName
	}
	return selectByRole(i.fault, group, slices.DeleteFunc(shuffled, i.isImpaired)), nil
}

// selectByRole returns the first of candidates that have the fault's target role in group.
func selectByRole(fault workload.Fault, group status.Group, candidates []string) []string {
	var controller, followers, fanoutServers []string
	for _, name := range candidates {
		index := slices.IndexFunc(group.Tree, func(node status.TreeNode) bool {
			return node.Server == name && node.IsReachable
		})
		switch {
		case index < 0:
		case name == group.Controller:
			controller = []string{name}
		case slices.Contains(group.Range.Voters, name):
			followers = append(followers, name)
		case group.Tree[index].Role == "fanout" && group.Tree[index].ListenerCount > 0:
			fanoutServers = append(fanoutServers, name)
		}
	}
	switch {
	case fault.Target == workload.TargetMajority:
		return takeFirst(slices.Concat(controller, followers), len(group.Range.Voters)/2+1)
	case fault.Target == workload.TargetFollower:
		return takeFirst(followers, fault.Count)
	case fault.Target == workload.TargetFanout && len(fanoutServers) > 0:
		return takeFirst(fanoutServers, fault.Count)
	default:
		return controller
	}
}

func takeFirst[Element any](elements []Element, count int) []Element {
	return elements[:min(count, len(elements))]
}
