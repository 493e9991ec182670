package sim

import (
	"math/rand/v2"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/workload"
)

// executeFault injects the workload's fault with the given index. A fault whose target is the
// talker waits for one.
func (r *workloadRun) executeFault(index int) {
	planned, random := r.plan.Workload.Faults[index], r.plan.NewFaultRandom(index)
	busiest := r.groups[r.plan.FindBusiestGroup(planned.At.Duration())]
	r.pollUntil(func() bool {
		var targets []string
		switch {
		case planned.Action == workload.ActionAdd:
			targets = r.addPlannedServers(index)
		case planned.Action == workload.ActionStall:
			targets = r.stallServers(index, r.selectServers(planned, busiest, random))
		case planned.Action == workload.ActionStallLink:
			targets = r.stallLinks(index)
		case planned.AffectsHandsets():
			targets = r.applyToHandsets(planned, r.selectHandsets(planned, busiest, random))
		default:
			targets = r.applyToServers(planned, r.selectServers(planned, busiest, random))
		}
		if len(targets) == 0 {
			return planned.Target != workload.TargetTalker
		}
		r.untargetedFaultCount--
		r.printProgress("%s", planned.Describe(targets))
		return true
	})
}

func (r *workloadRun) addPlannedServers(faultIndex int) (names []string) {
	for _, planned := range r.plan.Servers {
		if planned.AddedByFault == faultIndex {
			added, _ := r.AddServer(planned.Site)
			names = append(names, added.Name())
		}
	}
	return names
}

func (r *workloadRun) selectHandsets(planned workload.Fault, busiest *Group, random *rand.Rand) []*Handset {
	talker := r.FindTalker(busiest)
	return sampleElements(random, selectElements(r.Handsets, func(candidate *Handset) bool {
		return candidate.IsHealthy() && (planned.Target != workload.TargetRelay || candidate.canRelay()) &&
			(planned.Target != workload.TargetTalker || candidate == talker)
	}), planned.Count)
}

func (r *workloadRun) applyToHandsets(planned workload.Fault, targets []*Handset) (names []string) {
	if len(targets) > 0 {
		scheduleFaultEnd(r.InjectHandsetFault(planned.Action, targets...), planned)
	}
	return listNames(targets)
}

func (r *workloadRun) selectServers(planned workload.Fault, busiest *Group, random *rand.Rand) []*Server {
	candidates, count := r.Servers, planned.Count
	switch replicas := r.ListReplicas(busiest); planned.Target {
	case workload.TargetAll:
		count = len(candidates)
	case workload.TargetSite:
		sites := sampleElements(random, replicas[0].Node.Overlay.Sites(), planned.Count)
		candidates = selectElements(candidates, func(server *Server) bool {
			return slices.Contains(sites, server.Site())
		})
		count = len(candidates)
	case workload.TargetController:
		candidates = replicas[:1]
	case workload.TargetFollower:
		candidates = replicas[1:]
	case workload.TargetMajority:
		candidates, count = replicas, len(replicas)/2+1
	case workload.TargetFanout:
		candidates = r.ListFanoutServers(busiest)
	}
	return sampleElements(random, selectElements(candidates, func(server *Server) bool {
		return server.IsHealthy() && server.isPermanent()
	}), count)
}

// ListFanoutServers returns the servers to which group is delegated, or else its controller.
func (c *Cluster) ListFanoutServers(group *Group) []*Server {
	controller := c.FindController(group)
	members := controller.Node.Forwarder.ListFanoutServers(wire.GroupID(group.Name), len(group.Members))
	if len(members) == 0 {
		return []*Server{controller}
	}
	return selectElements(c.Servers, func(server *Server) bool {
		return slices.ContainsFunc(members, func(member overlay.Member) bool { return member.ID == server.ID })
	})
}

func (r *workloadRun) applyToServers(planned workload.Fault, targets []*Server) (names []string) {
	if planned.Action == workload.ActionDrain {
		for _, target := range targets {
			r.DrainServer(target)
		}
	} else if len(targets) > 0 {
		scheduleFaultEnd(r.InjectServerFault(planned.Action, targets...), planned)
	}
	return listNames(targets)
}

func (r *workloadRun) stallServers(faultIndex int, targets []*Server) (names []string) {
	if len(targets) > 0 {
		newStalls := func(server string) *netem.Outages { return r.plan.NewStalls(faultIndex, server) }
		scheduleFaultEnd(r.StallServers(newStalls, targets...), r.plan.Workload.Faults[faultIndex])
	}
	return listNames(targets)
}

func scheduleFaultEnd(fault *Fault, planned workload.Fault) {
	if planned.Duration > 0 || planned.Action == workload.ActionWipe || planned.Action == workload.ActionRollback ||
		planned.Action == workload.ActionRoam {
		fault.EndAfter(planned.Duration.Duration())
	}
}
