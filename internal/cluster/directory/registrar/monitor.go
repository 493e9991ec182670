package registrar

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// registrarFailoverDelay lets the media failover finish, and a brief fault pass, before
// registrations move.
const registrarFailoverDelay = time.Second

// Hints are paced, because the loss of a site concerns every handset at the moment when the
// servers are busiest.
const (
	hintInterval     = 50 * time.Millisecond
	hintRoundCount   = 60
	minHintsPerRound = 8
	// The redirects of a stopping server end before its earliest exit.
	redirectRoundCount   = 12
	minRedirectsPerRound = 32
)

type registrarHint struct {
	session *transport.Session
	server  wire.ID
}

// registrarMonitor moves registrations off a failed server without waiting for their refresh.
// A handset usually has sessions to several servers, and any of them may notice the failure.
type registrarMonitor struct {
	registrar *Registrar
	// sessions maps every handset session to its order of establishment.
	sessions       map[*transport.Session]uint64
	sessionCount   uint64
	changedServers map[wire.ID]bool
	// bootIDs has the boot ID of each server at its latest change.
	bootIDs       map[wire.ID]uint64
	timer         *clock.Timer
	pendingHints  []registrarHint
	hintsPerRound int
}

func startRegistrarMonitor(r *Registrar) {
	m := &registrarMonitor{
		registrar: r, sessions: map[*transport.Session]uint64{},
		changedServers: map[wire.ID]bool{}, bootIDs: map[wire.ID]uint64{},
	}
	m.timer = r.Env.Scheduler.NewTimer(func() {
		if len(m.pendingHints) == 0 {
			r.redirectUnservedHandsets()
			m.queueHints()
		}
		m.sendHints()
	})
	r.Endpoint.OnEstablished(func(session *transport.Session) {
		if !session.Peer().IsServer() {
			m.sessionCount++
			m.sessions[session] = m.sessionCount
		}
	})
	r.Endpoint.OnClosed(func(session *transport.Session) { delete(m.sessions, session) })
	r.Overlay.OnMemberChange(m.handleMemberChange)
	m.startFailureRumors()
}

func (m *registrarMonitor) handleMemberChange(server wire.ID) {
	member, _ := m.registrar.Overlay.GetMember(server)
	isSelf := server == m.registrar.Overlay.SelfID()
	if member.State != overlay.StateActive || !m.registrar.Overlay.IsAlive(server) {
		m.registrar.hintProxiedHandsets(server)
	}
	if member.State == overlay.StateActive {
		m.changedServers[server] = !isSelf
		m.timer.ResetIfEarlier(m.registrar.Env.Scheduler.Now().Add(registrarFailoverDelay))
	} else if isSelf {
		m.handOverRegistrations()
	}
}

// handOverRegistrations redirects the handsets of this server, which is no longer active. Their requests would fill
// the other servers' links if they came at once.
func (m *registrarMonitor) handOverRegistrations() {
	r := m.registrar
	roundSize := r.Endpoint.ComputeRoundSize(len(r.bindings), redirectRoundCount, minRedirectsPerRound)
	var redirectRound func()
	redirectRound = func() {
		handsetIDs := r.selectHandsets(func(id wire.ID) bool { return !r.canServe(m.registrar.FindRange(id)) })
		count := roundSize
		if m.registrar.Endpoint.HasLinkBacklog() {
			count = min(count, minHintsPerRound) // The others register again when this server closes their sessions.
		}
		r.redirectHandsets(handsetIDs[:min(len(handsetIDs), count)])
		if len(handsetIDs) > count {
			m.registrar.Env.Scheduler.AfterFunc(hintInterval, redirectRound)
		}
	}
	redirectRound()
}

// queueHints names each changed server to the handsets that may be registered with it.
func (m *registrarMonitor) queueHints() {
	// A server that is reachable again, and has not restarted, still has its registrations.
	ring := m.registrar.Overlay
	for server := range m.changedServers {
		member, _ := ring.GetMember(server)
		if m.bootIDs[server] == member.BootID && ring.IsAlive(server) && !ring.IsDiskStalled(server) {
			delete(m.changedServers, server)
		}
		m.bootIDs[server] = member.BootID
	}
	var hints []registrarHint
	for session := range m.sessions {
		for _, replica := range m.registrar.Overlay.LocateRange(m.registrar.FindRange(session.Peer().ID)).Replicas {
			if m.changedServers[replica.Server] {
				hints = append(hints, registrarHint{session, replica.Server})
			}
		}
	}
	clear(m.changedServers)
	slices.SortStableFunc(hints, func(a, b registrarHint) int {
		return cmp.Compare(m.sessions[a.session], m.sessions[b.session])
	})
	m.pendingHints, m.hintsPerRound = hints, m.registrar.Endpoint.ComputeRoundSize(len(hints), hintRoundCount, minHintsPerRound)
}

func (m *registrarMonitor) sendHints() {
	count := min(m.hintsPerRound, len(m.pendingHints))
	if m.registrar.Host.IsBusy() {
		count = min(count, minHintsPerRound)
	}
	for _, hint := range m.pendingHints[:count] {
		hint.session.Send(wire.KindRegistrarHint, hint.server[:])
	}
	if m.pendingHints = m.pendingHints[count:]; len(m.pendingHints)+len(m.changedServers) > 0 {
		m.timer.ResetAfter(hintInterval)
	}
}
