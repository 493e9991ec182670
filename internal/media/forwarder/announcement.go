package forwarder

import (
	"maps"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/transport"
)

const (
	announcementLifetime = 10 * time.Minute
	// An announcement is passed on once per announcementInterval, or when the group has doubled.
	announcementInterval = 10 * time.Second
	maxAnnouncementCount = 4096
	// A replica announces a group when it serves maxEntryServerCount servers beyond the fan-out servers.
	maxEntryServerCount = 32
)

// announcement says that a group is large and that many handsets may be about to join it. It
// selects the path of a membership check, and never its authorization.
type announcement struct {
	memberCount int
	receivedAt  clock.Time
}

func (a announcement) isExpired(now clock.Time) bool {
	return now.Sub(a.receivedAt) > announcementLifetime
}

func (s *Service) registerAnnouncementHandlers() {
	// Members may join as soon as an operator submits a group, so this precedes the commit.
	s.directory.OnGroupSubmit(func(change directory.GroupChange) {
		if change.IsIncident || len(change.Members) >= relayThreshold {
			s.announceGroup(wire.GroupID(change.Name), len(change.Members))
		}
	})
	transport.HandleProto(s.endpoint, wire.KindGroupAnnouncement, transport.FromServers,
		func(_ *transport.Session, message *wire.GroupAnnouncement) {
			s.announceGroup(wire.ParseID(message.Group), int(message.MemberCount))
		})
}

// isLargeRing reports whether entry servers can outnumber the fan-out servers of a group.
func (s *Service) isLargeRing() bool { return s.ring.CountMembers() > maxFanoutServerCount }

// announceGroup stores an announcement and, if it is new, floods it over the gossip neighbors.
func (s *Service) announceGroup(group wire.ID, memberCount int) {
	now := s.env.Scheduler.Now()
	known, isKnown := s.announcements[group]
	isDuplicate := isKnown && now.Sub(known.receivedAt) < announcementInterval && memberCount < 2*known.memberCount
	if isDuplicate || memberCount <= delegationThreshold || !s.isLargeRing() {
		return
	}
	maps.DeleteFunc(s.announcements, func(_ wire.ID, old announcement) bool { return old.isExpired(now) })
	if !isKnown && len(s.announcements) >= maxAnnouncementCount {
		return
	}
	s.announcements[group] = announcement{memberCount, now}
	s.ring.SendToNeighbors(wire.KindGroupAnnouncement, &wire.GroupAnnouncement{
		Group: group.Bytes(), MemberCount: uint32(memberCount),
	})
}

// announceIfOverloaded runs on a replica. It covers the surges that follow no change of the group.
func (t *stream) announceIfOverloaded() {
	fanoutCount := len(t.layout.fanoutServers)
	if fanoutCount > 0 && t.service.DescribeGroup(t.group).ServerCount >= fanoutCount+maxEntryServerCount {
		t.service.announceGroup(t.group, t.definition.memberCount)
	}
}
