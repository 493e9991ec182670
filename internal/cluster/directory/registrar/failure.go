package registrar

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// failureReportInterval is the least time between two reports that a server passes on about one registrar.
const failureReportInterval = 5 * time.Second

// failureReporter gossips the failure of a registrar to all servers. In a large ring only a few of them notice it,
// and its handsets have sessions to others. A false report costs those handsets one early refresh.
type failureReporter struct {
	monitor *registrarMonitor
	// nextReportAt has the earliest time of the next report about each server.
	nextReportAt map[wire.ID]clock.Time
}

func startFailureReporter(monitor *registrarMonitor) {
	r, client := &failureReporter{monitor: monitor, nextReportAt: map[wire.ID]clock.Time{}}, monitor.registrar
	transport.HandleProto(client.Endpoint, wire.KindRegistrarFailure, transport.FromServers, r.handleReport)
	client.Overlay.OnMemberChange(func(server wire.ID) {
		if r.hasFailed(server) {
			client.Env.Scheduler.AfterFunc(registrarFailoverDelay, func() {
				if r.hasFailed(server) {
					r.sendReport(server)
				}
			})
		}
	})
}

func (r *failureReporter) hasFailed(server wire.ID) bool {
	ring := r.monitor.registrar.Overlay
	member, _ := ring.GetMember(server)
	return member.State == overlay.StateActive && !ring.IsAlive(server)
}

// sendReport reports whether it sent one.
func (r *failureReporter) sendReport(server wire.ID) bool {
	ring, now := r.monitor.registrar.Overlay, r.monitor.registrar.Env.Scheduler.Now()
	if now < r.nextReportAt[server] {
		return false
	}
	r.nextReportAt[server] = now.Add(failureReportInterval)
	ring.SendToNeighbors(wire.KindRegistrarFailure, &wire.RegistrarAddress{Id: server.Bytes()})
	return true
}

func (r *failureReporter) handleReport(_ *transport.Session, report *wire.RegistrarAddress) {
	m, server := r.monitor, wire.ParseID(report.Id)
	ring := m.registrar.Overlay
	if _, isMember := ring.GetMember(server); !isMember || !r.sendReport(server) {
		return
	}
	// A server that has noticed the failure itself has sent its hints.
	if server != ring.SelfID() && ring.IsAlive(server) {
		// Without a boot ID, the monitor assumes that the server has lost its registrations.
		delete(m.bootIDs, server)
		m.changedServers[server] = true
		m.timer.ResetIfEarlier(m.registrar.Env.Scheduler.Now().Add(hintInterval))
	}
}
