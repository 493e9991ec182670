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
	// verdictLifetime is how long a removed member can still fetch recordings.
	verdictLifetime = 3 * time.Second
	// maxAccessBatchSize bounds the handsets of one read of the directory.
	maxAccessBatchSize = 1024
)

type accessTable struct {
	accessWaiterCount int
	// enrollments has the Unix milliseconds of each certificate's enrollment, by serial number.
	enrollments map[uint64]int64
}

// groupAccess has recent answers of the directory. They come from linearizable reads, so a server
// that is cut off serves no recording. One read at a time serves all handsets that wait.
type groupAccess struct {
	verdicts         map[wire.ID]verdict
	accessWaiters    []accessWaiter
	isFetchingAccess bool
	retention        time.Duration
	retentionReadAt  clock.Time
}

type verdict struct {
	// memberVersion is the version of the group that added the handset.
	memberVersion uint64
	expiry        clock.Time
}

type accessWaiter struct {
	handset wire.ID
	done    func(memberVersion uint64, refusal wire.RecordingRefusal)
}

func (a *groupAccess) dropOutdatedVerdicts(now clock.Time) {
	maps.DeleteFunc(a.verdicts, func(_ wire.ID, old verdict) bool { return old.expiry <= now })
}

// checkMembership passes the version since which handset is a member of the group to done.
func (s *Service) checkMembership(id, handset wire.ID, done func(memberVersion uint64, refusal wire.RecordingRefusal)) {
	if s.accessWaiterCount >= maxWaiterCount || len(s.groups) >= maxBurstCount && s.groups[id] == nil {
		done(0, unavailable)
		return
	}
	g := s.useGroup(id)
	if known := g.verdicts[handset]; s.getTime() < known.expiry {
		done(known.memberVersion, accepted)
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
	waiters, expiry := g.accessWaiters[:count], s.getTime().Add(verdictLifetime)
	g.accessWaiters, g.isFetchingAccess = g.accessWaiters[count:], true
	handsets := make([]wire.ID, count)
	for index, waiter := range waiters {
		handsets[index] = waiter.handset
	}
	s.layers.Directory.FetchRecordingAccess(g.id, handsets, func(versions []uint64, retention directory.Retention, err error) {
		g.isFetchingAccess, s.accessWaiterCount = false, s.accessWaiterCount-count
		if err == nil {
			g.retention, g.retentionReadAt = s.layers.Directory.ResolveRetention(retention), s.getTime()
		}
		if g.verdicts == nil {
			g.verdicts = map[wire.ID]verdict{}
		}
		for index, waiter := range waiters {
			switch {
			case err != nil:
				waiter.done(0, unavailable)
			case versions[index] == 0:
				waiter.done(0, notEntitled)
			default:
				g.verdicts[waiter.handset] = verdict{versions[index], expiry}
				waiter.done(versions[index], accepted)
			}
		}
		s.fetchAccess(g)
	})
}

// selectEntitled passes those of bursts to done that a member since memberVersion may fetch: they
// were granted during its present membership, and did not end before its device enrolled.
func (s *Service) selectEntitled(
	peer identity.Identity, memberVersion uint64, bursts []*wire.BurstInfo, done func([]*wire.BurstInfo, error),
) {
	bursts = slices.DeleteFunc(slices.Clone(bursts), func(info *wire.BurstInfo) bool { return info.GroupVersion < memberVersion })
	endsBefore := func(millis int64) func(*wire.BurstInfo) bool {
		// A hold without a date has no frames.
		return func(info *wire.BurstInfo) bool {
			return info.StartedAtMs != 0 && getEndMillis(info, info.FrameCount) < millis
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
