package directory

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/clock"
	"ringtalk/internal/overlay"
	"ringtalk/internal/transport"
	"ringtalk/internal/wire"
)

// registrarFailoverDelay lets the media failover finish, and a brief fault pass, before
// registrations move.
const registrarFailoverDelay = time.Second

// registrarMonitor moves registrations off a failed server without waiting for their refresh.
// A handset usually has sessions to several servers, and any of them may notice the failure.
type registrarMonitor struct {
	service *Service
	// sessions maps every handset session to its order of establishment.
	sessions       map[*transport.Session]uint64
	sessionCount   uint64
	changedServers map[wire.ID]bool
	timer          *clock.Timer
}

func startRegistrarMonitor(service *Service) {
	m := &registrarMonitor{service: service, sessions: map[*transport.Session]uint64{}, changedServers: map[wire.ID]bool{}}
	m.timer = service.env.Scheduler.NewTimer(func() {
		service.registrar.redirectUnservedHandsets()
		m.sendHints()
	})
	service.endpoint.OnEstablished(func(session *transport.Session) {
		if !session.Peer().IsServer() {
			m.sessionCount++
			m.sessions[session] = m.sessionCount
		}
	})
	service.endpoint.OnClosed(func(session *transport.Session) { delete(m.sessions, session) })
	service.overlay.OnMemberChange(m.handleMemberChange)
}

func (m *registrarMonitor) handleMemberChange(server wire.ID) {
	member, _ := m.service.overlay.GetMember(server)
	isSelf := server == m.service.overlay.SelfID()
	if member.State == overlay.StateActive {
		m.changedServers[server] = !isSelf
		m.timer.ResetIfEarlier(m.service.env.Scheduler.Now().Add(registrarFailoverDelay))
	} else if isSelf {
		m.service.registrar.redirectUnservedHandsets()
	}
}

// sendHints names each changed server to the handsets that may be registered with it.
func (m *registrarMonitor) sendHints() {
	type hint struct {
		session *transport.Session
		server  wire.ID
	}
	var hints []hint
	for session := range m.sessions {
		for _, replica := range m.service.overlay.LocateRange(m.service.findRange(session.Peer().ID)).Replicas {
			if m.changedServers[replica.Server] {
				hints = append(hints, hint{session, replica.Server})
			}
		}
	}
	clear(m.changedServers)
	slices.SortStableFunc(hints, func(a, b hint) int { return cmp.Compare(m.sessions[a.session], m.sessions[b.session]) })
	for _, h := range hints {
		h.session.Send(wire.KindRegistrarHint, h.server[:])
	}
}
