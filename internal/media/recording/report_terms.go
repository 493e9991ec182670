package recording

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/transport"
)

// termsLifetime is how long a server without a replica uses the terms that it has read.
const termsLifetime = time.Minute

// findReportTerms passes the terms of a group's reports to done, or the zero value if the handset of session has
// never been a member. It does nothing if the directory cannot be read.
func (s *Service) findReportTerms(session *transport.Session, id wire.ID, done func(directory.ReportTerms)) {
	handset := session.Peer().ID
	if terms, isMember := s.layers.Directory.GetLocalReportTerms(id, handset); isMember {
		done(terms)
		return
	}
	g := s.groups[id]
	isRecent := g != nil && g.termsReadAt != 0 && s.env.Scheduler.Since(g.termsReadAt) < termsLifetime
	if isRecent && (s.layers.Forwarder.IsListener(session, id) || g.formerMembers[handset]) {
		done(s.useGroup(id).reportTerms)
		return
	}
	s.checkMembership(id, handset, func(_ entitlement, refusal wire.RecordingRefusal) {
		switch {
		case refusal == unavailable:
		case refusal == accepted || s.useGroup(id).formerMembers[handset]:
			done(s.useGroup(id).reportTerms)
		default:
			done(directory.ReportTerms{})
		}
	})
}

// findReportExpiry passes the Unix time until which receipt is kept to done. That is no earlier than the expiry of
// a burst that it concerns, which may have had a longer retention than the group has now.
func (s *Service) findReportExpiry(
	id wire.ID, receipt *wire.Receipt, terms directory.ReportTerms, sentAt int64, done func(expiresAt int64),
) {
	current, longest := sentAt+terms.Retention.Milliseconds(), sentAt+terms.LongestRetention.Milliseconds()
	switch b := s.findBurst(id, receipt.Token); {
	case current == longest, receipt.Token == 0 && receipt.ChangedAtMs > terms.ChangedAtMs+wire.PlayoutAllowance.Milliseconds():
		done(current)
	case receipt.Token == 0:
		done(longest)
	case b != nil && b.info.GetStartedAtMs() != 0:
		done(max(current, b.info.ExpiresAtMs))
	case b != nil && b.listedExpiry != nil:
		done(max(current, *b.listedExpiry))
	default:
		s.listBursts(newBurstKey(id, receipt.Token, askIndexedStores), func(l *listing) {
			switch {
			case len(l.bursts) > 0:
				if !s.isMemoryExhausted() {
					s.useBurst(id, receipt.Token).listedExpiry = new(l.bursts[0].ExpiresAtMs)
				}
				done(max(current, l.bursts[0].ExpiresAtMs))
			case l.isPartial:
				done(longest)
			default:
				done(current)
			}
		})
	}
}
