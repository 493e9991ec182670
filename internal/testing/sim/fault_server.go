package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// InjectServerFault applies action to targets. AddServer and DrainServer do the other planned changes.
func (c *Cluster) InjectServerFault(action workload.Action, targets ...*Server) *Fault {
	fault := c.BeginFault(action, listNames(targets))
	fault.unavailable = targets
	for _, server := range targets {
		server.faultCount++
		fault.reverts = append(fault.reverts, server.applyAction(action, targets), func() { server.faultCount-- })
	}
	c.quorum.startTracking()
	return fault
}

// applyAction applies action to s, which is one of targets, and returns the function that reverses it.
func (s *Server) applyAction(action workload.Action, targets []*Server) (revert func()) {
	switch action {
	case workload.ActionKill:
		return s.replaceDisk(s.Disk)
	case ActionPowerLoss:
		if s.HasDurableMarker {
			return s.replaceDisk(s.Disk)
		}
		s.Disk.ResetLineage()
		s.Recordings.ResetLineage()
		if s.AuditDisk != nil {
			s.AuditDisk.ResetLineage()
		}
		s.hasRebooted = true
		return s.replaceDisk(s.Disk)
	case workload.ActionWipe:
		revert = s.replaceDisk(storage.NewMemoryDisk())
		s.knownMembers, s.Recordings = nil, archive.NewMemoryVolume()
		return revert
	case workload.ActionRollback:
		s.Recordings = s.recordingsCopy.Clone()
		return s.replaceDisk(s.diskCopy.Clone())
	case ActionRestart:
		return s.stopGracefully()
	case workload.ActionPause:
		s.Pause()
		return s.Resume
	case ActionStallDisk:
		s.Disk.SetStalled(true)
		s.Recordings.SetStalled(true)
		return func() { s.Call(func() { s.Disk.SetStalled(false); s.Recordings.SetStalled(false) }) }
	case ActionFillDisk:
		s.Disk.SetFull(true)
		s.Recordings.SetFull(true)
		return func() { s.Disk.SetFull(false); s.Recordings.SetFull(false) }
	case workload.ActionIsolate, ActionIsolateInbound, ActionIsolateOutbound, ActionCutLinks:
		peers := selectElements(s.cluster.Servers, func(peer *Server) bool {
			return peer != s && slices.Contains(targets, peer) == (action == ActionCutLinks)
		})
		s.updateRoutes(action, peers, s.cluster.Block)
		return func() { s.updateRoutes(action, peers, s.cluster.Unblock) }
	default:
		return s.cluster.impairLink(s.Host, action)
	}
}

// replaceDisk crashes the node, which loses its unsynced writes, and installs disk for the restart.
func (s *Server) replaceDisk(disk *storage.MemoryDisk) (restart func()) {
	s.stopNode()
	s.Disk.Crash()
	if disk != s.Disk {
		s.Disk, s.sessionList, s.linkLimit, s.hasRebooted = disk, nil, nil, true
	}
	return s.startNode
}

// stopGracefully stops the node once it has handed over. A restart that comes earlier interrupts
// the handover, as a service manager's timeout would.
func (s *Server) stopGracefully() (restart func()) {
	stopping := s.Node
	s.Call(stopping.Drain.BeginStop)
	s.cluster.pollUntil(func() bool {
		if s.Node == stopping && stopping.Drain.IsHandedOver() {
			s.Call(stopping.Drain.AnnounceExit)
			s.stopNode()
		}
		return s.Node != stopping || !s.IsRunning()
	})
	return func() {
		s.stopNode()
		s.startNode()
	}
}

func (s *Server) updateRoutes(action workload.Action, peers []*Server, update func(source, destination *simnet.Host)) {
	for _, peer := range peers {
		if action != ActionIsolateInbound {
			update(s.Host, peer.Host)
		}
		if action != ActionIsolateOutbound {
			update(peer.Host, s.Host)
		}
	}
}

// impairLink applies an action that affects the access link of a server or a handset.
func (c *Cluster) impairLink(host *simnet.Host, action workload.Action) (revert func()) {
	switch action {
	case ActionDisconnect, ActionBlockUplink, ActionBlockDownlink:
		host.Uplink.Blocked, host.Downlink.Blocked = action != ActionBlockDownlink, action != ActionBlockUplink
		return func() { host.SetDisconnected(false) }
	case ActionDegrade:
		original := host.Uplink.Profile
		for _, link := range []*netem.Link{host.Uplink, host.Downlink} {
			link.Profile.Jitter = sampleElement(c.Random(), original.Jitter,
				200*time.Millisecond, time.Second, recoveryDuration)
			link.Profile.LossPercent, link.Profile.LossBurst = sampleElement(c.Random(), 0.0, 10, 40), 3
			link.Profile.DuplicatePercent = 10
		}
		return func() { host.SetLink(original) }
	default:
		panic(fmt.Sprintf("action %q does not apply to %s", action, host.Name()))
	}
}

// AddServer starts a server with an empty disk in the site with the given index. The returned
// fault ends when the server is ready and no handoff is in progress.
func (c *Cluster) AddServer(site int) (*Server, *Fault) {
	server := c.createServer(site)
	fault := c.BeginFault(workload.ActionAdd, []string{server.Name()})
	server.startNode()
	c.AfterFunc(recoveryDuration, func() {
		c.pollUntil(func() bool {
			if server.IsRemoved || (server.IsReady() && server.Node.Host.Stats().HandoffCount == 0) {
				fault.End()
			}
			return fault.IsEnded()
		})
	})
	return server, fault
}

// DrainServer removes server as an operator would: it repeats the request after a refusal or a
// restart, and stops the server once it has left the ring. The returned fault ends then.
func (c *Cluster) DrainServer(server *Server) *Fault {
	fault := c.BeginFault(workload.ActionDrain, []string{server.Name()})
	server.isDraining = true
	c.pollUntil(func() bool {
		if !server.IsHealthy() {
			return false
		}
		switch {
		case server.Node.Overlay.Self().State == overlay.StateActive:
			server.Call(func() { _ = server.Node.Drain.BeginDrain() })
		case server.Node.Drain.HasDeparted():
			server.Call(server.Node.Drain.AnnounceExit)
			server.stopNode()
			server.IsRemoved = true
			fault.End()
		}
		return server.IsRemoved
	})
	return fault
}
