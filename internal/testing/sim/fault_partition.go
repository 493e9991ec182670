package sim

import (
	"slices"

	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

const (
	actionPartition workload.Action = "partition"
	actionCutAccess workload.Action = "cut_access"
)

// InjectPartition separates servers and handsets, which still reach each other, from all other
// nodes. Those handsets do not count as connected meanwhile.
func (c *Cluster) InjectPartition(servers []*Server, handsets []*Handset) *Fault {
	fault := c.separateNodes(servers, handsets)
	for _, insider := range handsets {
		insider.faultCount++
		insider.user.RecordSuspend(c.getHistoryTime())
		fault.reverts = append(fault.reverts, func() {
			insider.faultCount--
			insider.user.RecordOnline(c.getHistoryTime())
		})
	}
	return fault
}

func (c *Cluster) separateNodes(servers []*Server, handsets []*Handset) *Fault {
	fault := c.InjectServerFault(workload.ActionIsolate, servers...)
	fault.Record.Action = string(actionPartition)
	c.quorum.startTracking()
	c.Logger().Info("fault includes handsets", "targets", listNames(handsets))
	for _, user := range c.Handsets {
		isInside := slices.Contains(handsets, user)
		for _, server := range c.Servers {
			if slices.Contains(servers, server) != isInside {
				fault.cutLink(user.Host, server.Host)
			}
		}
		if !isInside {
			for _, insider := range handsets {
				fault.cutLink(user.Host, insider.Host)
			}
		}
	}
	return fault
}

// CutAccess separates server from handsets, and from nobody else. The handsets count as connected.
func (c *Cluster) CutAccess(server *Server, handsets []*Handset) *Fault {
	fault := c.BeginFault(actionCutAccess, []string{server.Name()})
	fault.unavailable, fault.Record.CutHandsets = []*Server{server}, listNames(handsets)
	c.quorum.startTracking()
	c.Logger().Info("fault includes handsets", "targets", listNames(handsets))
	for _, user := range handsets {
		fault.cutLink(user.Host, server.Host)
	}
	return fault
}

// cutLink blocks both directions between two hosts until the fault ends.
func (f *Fault) cutLink(first, second *simnet.Host) { f.blockPath(first, second, false) }

// blockPath drops the traffic from source to destination until the fault ends, and also back unless isOneWay.
func (f *Fault) blockPath(source, destination *simnet.Host, isOneWay bool) {
	f.cluster.Block(source, destination)
	f.reverts = append(f.reverts, func() { f.cluster.Unblock(source, destination) })
	if !isOneWay {
		f.blockPath(destination, source, true)
	}
}
