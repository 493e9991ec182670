package recording

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

const (
	// authorizationLifetime is how long a removed member can still fetch recordings.
	authorizationLifetime = 3 * time.Second
	// maxAccessBatchSize bounds the handsets of one read of the directory.
	maxAccessBatchSize = 1024
)

type entitlement = directory.Entitlement

type accessTable struct {
	accessWaiterCount int
	// enrollments has the Unix milliseconds of each certificate's enrollment, by serial number.
	enrollments map[uint64]int64
}

// groupAccess has recent answers of the directory. They come from linearizable reads, so a server
// that is cut off serves no recording. One read at a time serves all handsets that wait.
type groupAccess struct {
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
	access entitlement
	expiry clock.Time
}

type accessWaiter struct {
	handset wire.ID
	done    func(access entitlement, refusal wire.RecordingRefusal)
}

func (a *groupAccess) dropOutdatedAuthorizations(now clock.Time) {
	maps.DeleteFunc(a.authorizations, func(_ wire.ID, old authorization) bool { return old.expiry <= now })
}

// checkMembership passes the versions of the group whose bursts handset may fetch to done.
func (s *Service) checkMembership(id, handset wire.ID, done func(access entitlement, refusal wire.RecordingRefusal)) {
	if s.accessWaiterCount >= maxWaiterCount || len(s.groups) >= maxBurstCount && s.groups[id] == nil {
		done(nil, unavailable)
		return
	}
	g := s.useGroup(id)
	if known := g.authorizations[handset]; s.getTime() < known.expiry {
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
	waiters, expiry := g.accessWaiters[:count], s.getTime().Add(authorizationLifetime)
	g.accessWaiters, g.isFetchingAccess = g.accessWaiters[count:], true
	handsets := make([]wire.ID, count)
	for index, waiter := range waiters {
		handsets[index] = waiter.handset
	}
	s.layers.Directory.FetchAccessHistory(g.id, handsets, func(history directory.RecordingAccess, err error) {
		g.isFetchingAccess, s.accessWaiterCount = false, s.accessWaiterCount-count
		if err == nil {
			g.reportTerms, g.termsReadAt, g.isUnknownGroup = history.ReportTerms, s.getTime(), history.IsUnknownGroup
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

// selectEntitled passes those of bursts to done that peer may fetch: they were granted
// during its membership, and did not end before its device enrolled.
func (s *Service) selectEntitled(
	peer identity.Identity, access entitlement, bursts []*wire.BurstInfo, done func([]*wire.BurstInfo, error),
) {
	isForbidden := func(info *wire.BurstInfo) bool { return !access.Contains(info.GroupVersion) }
	bursts = slices.DeleteFunc(slices.Clone(bursts), isForbidden)
	endsBefore := func(millis int64) func(*wire.BurstInfo) bool {
		// A hold without a date has no frames.
		return func(info *wire.BurstInfo) bool {
			return info.StartedAtMs != 0 && getEndMillis(info) < millis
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
	s.layers.Directory.FetchEnrollmentTime(peer.Name, func(enrolledAt time.Time, err error) {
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
