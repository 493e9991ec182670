package registrar

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// startFailureRumors spreads the failure of a registrar to all servers. In a large ring only a few of them notice it,
// and its handsets have sessions to others. A false rumor costs those handsets one early refresh.
func (m *registrarMonitor) startFailureRumors() {
	ring := m.registrar.Overlay
	ring.OnFailureRumor(m.handleFailureRumor)
	ring.OnMemberChange(func(server wire.ID) {
		if m.hasFailed(server) {
			m.registrar.Env.Scheduler.AfterFunc(registrarFailoverDelay, func() {
				if m.hasFailed(server) {
					ring.SpreadFailureRumor(server)
				}
			})
		}
	})
	transport.HandleProto(m.registrar.Endpoint, wire.KindRegistrarFailure, transport.FromServers,
		func(_ *transport.Session, report *wire.RegistrarAddress) {
			ring.SpreadFailureRumor(wire.ParseID(report.Id))
		})
}

func (m *registrarMonitor) hasFailed(server wire.ID) bool {
	member, _ := m.registrar.Overlay.GetMember(server)
	return member.State == overlay.StateActive && !m.registrar.Overlay.IsAlive(server)
}

func (m *registrarMonitor) handleFailureRumor(server wire.ID) {
	// A server that has noticed the failure itself has sent its hints.
	if ring := m.registrar.Overlay; server != ring.SelfID() && ring.IsAlive(server) {
		// Without a boot ID, the monitor assumes that the server has lost its registrations.
		delete(m.bootIDs, server)
		m.changedServers[server] = true
		m.timer.ResetIfEarlier(m.registrar.Env.Scheduler.Now().Add(hintInterval))
	}
}
