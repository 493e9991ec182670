package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/pacing"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// A stream reacts at once if a server fails or leaves, or if its audio may depend on the change. Otherwise it waits for
// settlingDelay, and then reacts to all changes in one update.
const (
	// ringChangeDelay combines the reactions to several membership changes.
	ringChangeDelay = 20 * time.Millisecond
	// settlingDelay covers the events of a server's return: its two sessions, its new boot ID, its health, and the
	// recovery of its replicas. It is a small part of warmUpDuration.
	settlingDelay = 250 * time.Millisecond
)

// ringChangePace combines more changes during contention, unless one is a departure. Each reaction passes over all streams.
var ringChangePace = pacing.Pace{Priority: pacing.PriorityService, MinInterval: ringChangeDelay, MaxInterval: settlingDelay}

// ringChanges is what a Service must still pass to its streams.
type ringChanges struct {
	ringChangeTimer *clock.Timer
	changedServers  map[wire.ID]bool
	// hasDeparture says that one of changedServers has just failed, or is not active.
	hasDeparture bool
	// downServers has those that were not alive at their latest change.
	downServers map[wire.ID]bool
}

func (s *Service) observeRing() {
	s.ringChanges = ringChanges{
		ringChangeTimer: s.env.Scheduler.NewTimer(s.updateAffectedStreams),
		changedServers:  map[wire.ID]bool{}, downServers: map[wire.ID]bool{},
	}
	s.changes.leavingServers = map[wire.ID]bool{}
	s.ring.OnMemberChange(s.handleMemberChange)
	s.ring.OnWeightChange(s.recordChange)
	s.endpoint.OnEstablished(func(session *transport.Session) { s.refreshUpstreamUsers(session.Peer().ID, false) })
}

func (s *Service) handleMemberChange(server wire.ID) {
	member, _ := s.ring.GetMember(server)
	isDown := !s.ring.IsAlive(server)
	isDeparture := member.State != overlay.StateActive || isDown && !s.downServers[server]
	s.downServers[server], s.hasDeparture = isDown, s.hasDeparture || isDeparture
	s.recordChange(server)
	s.changes.observeMember(s.env.Scheduler.Now(), server, member)
	s.refreshUpstreamUsers(server, isDeparture)
}

func (s *Service) recordChange(server wire.ID) {
	s.changedServers[server] = true
	delay := ringChangeDelay
	if !s.hasDeparture {
		delay = ringChangePace.ComputeInterval(s.env.Scheduler.ContentionDelay())
	}
	s.ringChangeTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(delay))
}

// updateAffectedStreams updates the streams that use a changed server. A layout costs a pass over
// the ring, so the others wait for their periodic update or, if empty, for their next subscriber.
func (s *Service) updateAffectedStreams() {
	isReplicaChanged := func(replica overlay.Replica) bool { return s.changedServers[replica.Server] }
	isMemberChanged := func(member overlay.Member) bool { return s.changedServers[member.ID] }
	refreshesBackups := s.mayBackupsHaveChanged()
	dependsOnRing := func(child *subscriber) bool { return child.useHomeServer || refreshesBackups && child.needsBackup }
	var affected []*stream
	for _, t := range s.streams {
		if (len(t.subscribers) > 0 || t.upstream != nil) && (s.changedServers[s.ring.SelfID()] ||
			slices.ContainsFunc(t.subscribers, dependsOnRing) ||
			slices.ContainsFunc(t.layout.descriptor.Replicas, isReplicaChanged) ||
			slices.ContainsFunc(t.layout.fanoutServers, isMemberChanged)) {
			affected = append(affected, t)
		}
	}
	slices.SortFunc(affected, func(a, b *stream) int { return a.group.Compare(b.group) })
	for _, t := range affected {
		t.refreshHomeSubscribers()
		if refreshesBackups {
			t.refreshBackupUsers()
		}
		if s.hasDeparture || !t.tryPostponeUpdate() {
			t.scheduleUpdate()
		}
	}
	clear(s.changedServers)
	s.hasDeparture = false
}

// refreshUpstreamUsers repeats the subscriptions at a server that may have become reachable or unreachable.
func (s *Service) refreshUpstreamUsers(server wire.ID, isDeparture bool) {
	for _, t := range s.upstreamUsers[server] {
		if isDeparture || !t.tryPostponeUpdate() {
			t.upstream.RefreshParent(server)
		} else if !slices.Contains(t.changedParents, server) {
			t.changedParents = append(t.changedParents, server)
		}
		t.endAuthorizationBackoff()
	}
}

// tryPostponeUpdate schedules an update within settlingDelay, provided that the group is silent and that its frames
// would arrive.
func (t *stream) tryPostponeUpdate() bool {
	if t.isActive() || !t.canDeliver() || t.layout.mayBeCutOff {
		return false
	}
	t.timer.ResetIfEarlier(t.getTime().Add(settlingDelay))
	return true
}

// refreshChangedParents sends the requests that refreshUpstreamUsers has postponed.
func (t *stream) refreshChangedParents() {
	if t.upstream != nil {
		for _, server := range t.changedParents {
			t.upstream.RefreshParent(server)
		}
	}
	t.changedParents = nil
}
