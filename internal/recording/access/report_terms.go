package access

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/transport"
)

// termsLifetime is how long a server without a replica uses the terms that it has read.
const termsLifetime = time.Minute

// FindReportTerms passes the terms of a group's reports to done, or the zero value if the handset of session has
// never been a member. It does nothing if the directory cannot be read.
func (s *Service) FindReportTerms(session *transport.Session, id wire.ID, done func(directory.ReportTerms)) {
	handset := session.Peer().ID
	if terms, isMember := s.Directory.GetLocalReportTerms(id, handset); isMember {
		done(terms)
		return
	}
	g := s.groups[id]
	isRecent := g != nil && g.termsReadAt != 0 && s.env.Scheduler.Since(g.termsReadAt) < termsLifetime
	if isRecent && (s.Forwarder.IsListener(session, id) || g.formerMembers[handset]) {
		done(s.useGroup(id).reportTerms)
		return
	}
	s.CheckMembership(id, handset, func(_ directory.Entitlement, refusal wire.RecordingRefusal) {
		switch {
		case refusal == unavailable:
		case refusal == accepted || s.useGroup(id).formerMembers[handset]:
			done(s.useGroup(id).reportTerms)
		default:
			done(directory.ReportTerms{})
		}
	})
}

// GetLongestRetention returns the longest retention of a group, as of the latest read of CheckMembership.
func (s *Service) GetLongestRetention(id wire.ID) time.Duration {
	return s.useGroup(id).reportTerms.LongestRetention
}
