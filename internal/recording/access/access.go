package access

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/floor"
)

const (
	// authorizationLifetime is how long a removed member can still fetch recordings.
	authorizationLifetime = 3 * time.Second
	// maxAccessBatchSize bounds the handsets of one read of the directory.
	maxAccessBatchSize = 1024
	// restoreGracePeriod is how long after a loss a backup is awaited that may raise the retention of an expired
	// ticket.
	restoreGracePeriod = 7 * clock.Day
)

// group has recent answers of the directory. They come from linearizable reads, so a server
// that is cut off serves no recording. One read at a time serves all handsets that wait.
type group struct {
	id               wire.ID
	lastUsed         clock.Time
	authorizations   map[wire.ID]authorization
	accessWaiters    []accessWaiter
	isFetchingAccess bool
	reportTerms      directory.ReportTerms
	termsReadAt      clock.Time
	// isUnknownGroup is from the read at termsReadAt.
	isUnknownGroup bool
	// formerMembers may report, but not fetch.
	formerMembers map[wire.ID]bool
}

type authorization struct {
	access directory.Entitlement
	expiry clock.Time
}

type accessWaiter struct {
	handset wire.ID
	done    func(access directory.Entitlement, refusal wire.RecordingRefusal)
}

func (a *group) dropOutdatedAuthorizations(now clock.Time) {
	maps.DeleteFunc(a.authorizations, func(_ wire.ID, old authorization) bool { return old.expiry <= now })
}

// CheckMembership passes the versions of the group whose bursts handset may fetch to done.
func (s *Service) CheckMembership(
	id, handset wire.ID, done func(access directory.Entitlement, refusal wire.RecordingRefusal),
) {
	if s.accessWaiterCount >= maxWaiterCount || len(s.groups) >= maxGroupCount && s.groups[id] == nil {
		done(nil, unavailable)
		return
	}
	g := s.useGroup(id)
	if known := g.authorizations[handset]; s.env.Scheduler.Now() < known.expiry {
		done(known.access, accepted)
		return
	}
	g.accessWaiters = append(g.accessWaiters, accessWaiter{handset, done})
	s.accessWaiterCount++
	s.fetchAccess(g)
}

func (s *Service) fetchAccess(g *group) {
	if g.isFetchingAccess || len(g.accessWaiters) == 0 {
		return
	}
	count := min(len(g.accessWaiters), maxAccessBatchSize)
	waiters, expiry := g.accessWaiters[:count], s.env.Scheduler.Now().Add(authorizationLifetime)
	g.accessWaiters, g.isFetchingAccess = g.accessWaiters[count:], true
	handsets := make([]wire.ID, count)
	for index, waiter := range waiters {
		handsets[index] = waiter.handset
	}
	s.Directory.FetchAccessHistory(g.id, handsets, func(history directory.RecordingAccess, err error) {
		g.isFetchingAccess, s.accessWaiterCount = false, s.accessWaiterCount-count
		if err == nil {
			g.reportTerms, g.isUnknownGroup = history.ReportTerms, history.IsUnknownGroup
			g.termsReadAt = s.env.Scheduler.Now()
		}
		if g.authorizations == nil {
			g.authorizations, g.formerMembers = map[wire.ID]authorization{}, map[wire.ID]bool{}
		}
		for index, waiter := range waiters {
			switch {
			case err != nil:
				waiter.done(nil, unavailable)
			case len(history.Entitlements[index]) == 0:
				if history.MayReport[index] {
					g.formerMembers[waiter.handset] = true
				}
				waiter.done(nil, notEntitled)
			default:
				g.authorizations[waiter.handset] = authorization{history.Entitlements[index], expiry}
				waiter.done(history.Entitlements[index], accepted)
			}
		}
		s.fetchAccess(g)
	})
}

// SelectEntitled passes those of bursts to done that peer may fetch: they began
// during its membership, are no calls of a deleted handset of its name, and did not end before its device enrolled.
func (s *Service) SelectEntitled(
	peer identity.Identity, access directory.Entitlement, bursts []*wire.BurstInfo, done func([]*wire.BurstInfo, error),
) {
	isForbidden := func(info *wire.BurstInfo) bool { return !access.Contains(info.GetAudienceVersion()) }
	bursts = slices.DeleteFunc(slices.Clone(bursts), isForbidden)
	getVersion := func(info *wire.BurstInfo) uint64 {
		return wire.DecodeHolderVersions(info.HolderVersions).GetMemberVersion(info.Group, peer.Name)
	}
	directoryservice.SelectOfCurrentHolder(s.Directory, peer.Name, bursts, getVersion, func(bursts []*wire.BurstInfo, err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.selectSinceEnrollment(peer, bursts, done)
		}
	})
}

func (s *Service) selectSinceEnrollment(peer identity.Identity, bursts []*wire.BurstInfo, done func([]*wire.BurstInfo, error)) {
	endsBefore := func(millis int64) func(*wire.BurstInfo) bool {
		// A hold without a date has no frames.
		return func(info *wire.BurstInfo) bool {
			return info.StartedAtMs != 0 && info.GetEndMillis() < millis
		}
	}
	if !slices.ContainsFunc(bursts, endsBefore(peer.IssuedAt.UnixMilli())) {
		done(bursts, nil)
		return
	}
	if enrolledAt, isKnown := s.enrollments[peer.Serial]; isKnown {
		done(slices.DeleteFunc(bursts, endsBefore(enrolledAt)), nil)
		return
	}
	s.Directory.FetchEnrollmentTime(peer.Name, func(enrolledAt time.Time, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if enrolledAt.IsZero() {
			enrolledAt = peer.IssuedAt
		}
		s.enrollments[peer.Serial] = enrolledAt.UnixMilli()
		done(slices.DeleteFunc(bursts, endsBefore(enrolledAt.UnixMilli())), nil)
	})
}

// MayRestoreGroup reports whether a group that the latest read did not find may have been lost after it granted token.
// A listener must then keep asking.
func (s *Service) MayRestoreGroup(id wire.ID, token uint64) bool {
	lostAtMillis, mayBeLost := s.Directory.GetLossTime(id)
	g := s.groups[id]
	return g != nil && g.isUnknownGroup && mayBeLost && s.IsLossRecent(lostAtMillis) &&
		floor.PrecedesGeneration(token, uint64(lostAtMillis/1000))
}

// IsLossRecent reports whether a backup may still follow the loss of a range at the Unix time lostAtMillis.
func (s *Service) IsLossRecent(lostAtMillis int64) bool {
	return s.Overlay.GetRingTime().UnixMilli() < lostAtMillis+restoreGracePeriod.Milliseconds()
}

// Invalidate makes the next CheckMembership of handset read the directory.
func (s *Service) Invalidate(id, handset wire.ID) {
	if g := s.groups[id]; g != nil {
		delete(g.authorizations, handset)
	}
}

// IsFormerMember reports whether CheckMembership has refused handset although it has been a member.
func (s *Service) IsFormerMember(id, handset wire.ID) bool {
	return s.useGroup(id).formerMembers[handset]
}

// IsUnknownGroup reports whether the latest read of CheckMembership did not find the group.
func (s *Service) IsUnknownGroup(id wire.ID) bool { return s.useGroup(id).isUnknownGroup }
