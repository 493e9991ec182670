package sim

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// The actions that the simulator has in addition to those of package workload.
const (
	// ActionPowerLoss is workload.ActionKill with a reboot, after which the disk cannot prove that
	// it is not an old copy.
	ActionPowerLoss workload.Action = "power_loss"
	// ActionRestart stops a server gracefully. The end of the fault starts it again.
	ActionRestart workload.Action = history.ActionRestart
	// ActionIsolateInbound and ActionIsolateOutbound are the two directions of workload.ActionIsolate.
	ActionIsolateInbound  workload.Action = "isolate_inbound"
	ActionIsolateOutbound workload.Action = "isolate_outbound"
	// ActionCutLinks separates the target servers from each other, and from nobody else.
	ActionCutLinks  workload.Action = "cut_links"
	ActionStallDisk workload.Action = "stall_disk"
	ActionFillDisk  workload.Action = "fill_disk"
	// ActionDisconnect drops all traffic of a server or a handset.
	ActionDisconnect workload.Action = "disconnect"
	// ActionDegrade loses, duplicates and reorders much of the traffic of a server or a handset.
	ActionDegrade workload.Action = "degrade"
	// ActionBlockUplink and ActionBlockDownlink drop one direction of a handset's traffic.
	ActionBlockUplink   workload.Action = "block_uplink"
	ActionBlockDownlink workload.Action = "block_downlink"
)

// recoveryDuration is how long after a fault's end its servers may still be unable to vote.
const recoveryDuration = 3 * time.Second

// Fault is an injected failure or planned change. It lasts until End.
type Fault struct {
	// Record goes into the history.
	Record history.Record

	cluster *Cluster
	// unavailable lists the servers that the fault may keep from voting.
	unavailable []*Server
	reverts     []func()
}

// BeginFault only records a fault. A scenario calls it for a failure that it causes by itself.
func (c *Cluster) BeginFault(action workload.Action, targets []string) *Fault {
	c.Logger().Info("fault begins", "action", action, "targets", targets)
	fault := &Fault{cluster: c, Record: history.Record{
		Type: history.TypeFault, Time: c.getHistoryTime(), Action: string(action), Targets: targets,
	}}
	c.faults = append(c.faults, fault)
	return fault
}

// IsEnded reports whether the fault has ended.
func (f *Fault) IsEnded() bool { return f.Record.EndTime != 0 }

// End reverses the fault: it restarts, resumes or reconnects the targets. Later calls have no effect.
func (f *Fault) End() {
	if f.IsEnded() {
		return
	}
	f.cluster.Logger().Info("fault ends", "action", f.Record.Action, "targets", f.Record.Targets)
	f.Record.EndTime = f.cluster.getHistoryTime()
	for _, revert := range f.reverts {
		revert()
	}
	if len(f.unavailable) > 0 {
		f.cluster.quorum.startTracking()
	}
}

// EndAfter schedules End.
func (f *Fault) EndAfter(duration time.Duration) { f.cluster.AfterFunc(duration, f.End) }

// isRecoveredAt reports whether the fault's servers have had recoveryDuration since its end.
func (f *Fault) isRecoveredAt(instant history.Time) bool {
	return f.IsEnded() && f.Record.EndTime+history.ConvertDuration(recoveryDuration) <= instant
}

func (f *Fault) affects(server *Server) bool { return slices.Contains(f.unavailable, server) }

// listUnrecoveredFaults returns the server failures that last, or ended less than recoveryDuration ago.
func (c *Cluster) listUnrecoveredFaults() []*Fault {
	return selectElements(c.faults, func(fault *Fault) bool {
		return len(fault.unavailable) > 0 && !fault.isRecoveredAt(c.getHistoryTime())
	})
}

// recordFaults adds the faults, the lost majorities and the restrictions to the history.
func (c *Cluster) recordFaults() {
	for _, fault := range c.faults {
		c.sink.Add(&fault.Record)
	}
	for _, restriction := range c.restrictions {
		c.sink.Add(&restriction.record)
	}
	c.quorum.recordLosses()
}

// mayRemoveMajority reports whether some range may have no majority without servers.
func (c *Cluster) mayRemoveMajority(servers []*Server) bool {
	for rangeID := range wire.RangeID(c.config.RangeCount) {
		descriptor := c.LocateRange(rangeID)
		lostCount := len(selectElements(servers, func(server *Server) bool { return descriptor.HasReplica(server.ID) }))
		if lostCount > 1 || (lostCount == 1 && c.config.ServerCount < 3) {
			return true
		}
	}
	return false
}
