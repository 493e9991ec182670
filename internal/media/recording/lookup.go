package recording

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// lookupLimit is the most bursts of one lookup.
	lookupLimit = 16
	// lookupCacheDuration lets the listeners of a large group share one lookup.
	lookupCacheDuration = 100 * time.Millisecond
	maxLookupCount      = 8192
	maxWaiterCount      = 8192
	// maxBroadcastCount bounds the lookups and searches that ask every server at one time.
	maxBroadcastCount = 16
	// A burst that the replicas do not have complete is sought on every server once it is this old.
	relocationAge = 30 * time.Second
)

type lookupTable struct {
	lookups        map[lookupKey]*lookup
	broadcastCount int
}

// lookupKey selects the bursts with afterToken < token <= lastToken.
type lookupKey struct {
	group                 wire.ID
	afterToken, lastToken uint64
	// isExhaustive waits for every server, even if the first ones have answered in full.
	isExhaustive bool
}

func newBurstKey(id wire.ID, token uint64) lookupKey {
	return lookupKey{group: id, afterToken: token - 1, lastToken: token}
}

// lookup asks the group's replicas, where bursts are stored at first. If they lack one, because the
// range has moved since, it asks every server.
type lookup struct {
	lookupKey
	// sources has the answers for each token.
	sources    map[uint64][]source
	waiters    []func(*lookup)
	finishedAt clock.Time
	// bursts has the best description of the newest bursts, newest first.
	bursts []*wire.BurstInfo
	// isPartial says that a server which was asked did not answer, or could not be asked.
	isPartial bool
}

type source struct {
	server wire.ID
	info   *wire.BurstInfo
}

func (l *lookup) isOutdated(now clock.Time) bool {
	return l.finishedAt != 0 && now.Sub(l.finishedAt) > lookupCacheDuration
}

// lookUp passes a finished lookup to done, possibly before it returns. done must not modify it.
func (s *Service) lookUp(key lookupKey, done func(*lookup)) {
	if s.hasCurrentReplica(key.group) && key.lastToken == math.MaxUint64-1 {
		key.lastToken = s.layers.Controller.GetFloor(key.group).GetToken()
	}
	l := s.lookups[key]
	switch b := s.findBurst(key.group, key.lastToken); {
	case key.afterToken >= key.lastToken:
		done(&lookup{})
	case key.afterToken+1 == key.lastToken && b != nil && b.info.IsComplete() && !s.hasExpired(b.info):
		done(&lookup{bursts: []*wire.BurstInfo{b.info}})
	case l != nil && l.finishedAt == 0 && len(l.waiters) < maxWaiterCount:
		l.waiters = append(l.waiters, done)
	case l != nil && l.finishedAt != 0 && !l.isOutdated(s.getTime()):
		done(l)
	case l != nil && l.finishedAt == 0, len(s.lookups) >= maxLookupCount:
		done(&lookup{isPartial: true})
	default:
		s.useGroup(key.group)
		s.lookups[key] = &lookup{lookupKey: key, sources: map[uint64][]source{}, waiters: []func(*lookup){done}}
		s.runLookup(s.lookups[key])
	}
}

func (s *Service) hasExpired(info *wire.BurstInfo) bool {
	return info.IsRecorded() && info.ExpiresAtMs <= s.getWallMillis()
}

func (s *Service) runLookup(l *lookup) {
	first := s.listReplicas(l.group)
	if self := s.layers.Overlay.SelfID(); !slices.Contains(first, self) {
		first = append(first, self)
	}
	finish := func() {
		l.finishedAt = s.getTime()
		for _, done := range l.waiters {
			done(l)
		}
		l.waiters = nil
	}
	s.askServers(l, first, func() {
		switch {
		case !l.isExhaustive && !l.mayBeElsewhere(s.getWallMillis()):
			finish()
		case s.broadcastCount >= maxBroadcastCount:
			l.isPartial = true
			finish()
		default:
			s.broadcastCount++
			others := slices.DeleteFunc(s.listServers(), func(server wire.ID) bool { return slices.Contains(first, server) })
			s.askServers(l, others, func() {
				s.broadcastCount--
				finish()
			})
		}
	})
}

func (s *Service) askServers(l *lookup, servers []wire.ID, done func()) {
	query := &wire.ArchiveCall_Lookup{Group: l.group.Bytes(), AfterToken: l.afterToken, LastToken: l.lastToken}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Lookup_{Lookup: query}}
	s.callAll(servers, request, func(server wire.ID, result *wire.ArchiveResult) bool {
		l.isPartial = l.isPartial || result.Refusal != accepted
		for _, info := range result.Bursts {
			l.sources[info.Token] = append(l.sources[info.Token], source{server, info})
		}
		if len(result.Bursts) > 0 {
			l.selectBursts()
		}
		isIncomplete := func(info *wire.BurstInfo) bool { return !info.IsComplete() }
		hasEveryToken := !l.hasHole() && l.bursts[0].Token == l.lastToken
		return !l.isExhaustive && hasEveryToken && !slices.ContainsFunc(l.bursts, isIncomplete)
	}, done)
}

func (l *lookup) selectBursts() {
	l.bursts = nil
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(l.sources))) {
		if len(l.bursts) == lookupLimit {
			break
		}
		sources := l.sources[token]
		slices.SortStableFunc(sources, func(a, b source) int { return compareProgress(b.info, a.info) })
		best := proto.CloneOf(sources[0].info)
		for _, other := range sources {
			best.HasEnded = best.HasEnded || other.info.HasEnded
		}
		l.bursts = append(l.bursts, best)
	}
}

func compareProgress(a, b *wire.BurstInfo) int {
	switch {
	case a.Supersedes(b):
		return 1
	case b.Supersedes(a):
		return -1
	}
	return 0
}

// hasHole reports whether a token is absent below the newest burst. Tokens are consecutive, so it has
// expired, precedes a recovery of the range, or is on a server that was not asked.
func (l *lookup) hasHole() bool {
	if len(l.bursts) == 0 {
		return true
	}
	newest, oldest := l.bursts[0].Token, l.bursts[len(l.bursts)-1].Token
	return newest-oldest >= uint64(len(l.bursts)) || len(l.bursts) < lookupLimit && oldest > l.afterToken+1
}

func (l *lookup) mayBeElsewhere(nowMillis int64) bool {
	isOldAndIncomplete := func(info *wire.BurstInfo) bool {
		isOld := nowMillis-getEndMillis(info, info.FrameLimit) > relocationAge.Milliseconds()
		// A press that is cancelled just as it is granted leaves a burst without frames, which all members
		// poll. If the replicas that saw its grant have no frame, no other server is likely to have one.
		isEmpty := info.PresentFrameCount == 0 && info.StartedAtMs != 0
		return info.HasEnded && !info.IsComplete() && info.IsRecorded() && isOld && !isEmpty
	}
	lacksNewest := len(l.bursts) > 0 && l.bursts[0].Token < l.lastToken && l.lastToken != math.MaxUint64-1
	return l.hasHole() || lacksNewest || slices.ContainsFunc(l.bursts, isOldAndIncomplete)
}

// getEndMillis returns the time of a burst's frame number frameCount.
func getEndMillis(info *wire.BurstInfo, frameCount uint32) int64 {
	return info.StartedAtMs + int64(frameCount)*wire.FrameDuration.Milliseconds()
}

// serveLookup answers from memory, the disk and the local replica.
func (s *Service) serveLookup(query *wire.ArchiveCall_Lookup, reply func(*wire.ArchiveResult)) {
	id := wire.ParseID(query.Group)
	finish := func(result *wire.ArchiveResult) {
		result.Bursts = s.mergeLocalBursts(query, result.Bursts)
		if s.layers.Host.GetRange(s.getRangeID(id)) != nil && !s.hasCurrentReplica(id) {
			result.Refusal = unavailable // It may yet apply further grants.
		}
		reply(result)
	}
	if s.isInMemory(id, query.AfterToken, query.LastToken) {
		finish(&wire.ArchiveResult{})
		return
	}
	s.readArchive(func(result *wire.ArchiveResult, now int64) (err error) {
		result.Bursts, err = s.archive.Lookup(query, lookupLimit, now)
		return err
	}, finish)
}

// isInMemory reports whether the disk has nothing to add to a lookup.
func (s *Service) isInMemory(id wire.ID, afterToken, lastToken uint64) bool {
	for token := lastToken; token > afterToken && lastToken-token < lookupLimit; token-- {
		if b := s.findBurst(id, token); b == nil || !b.isGrantObserved && !b.info.IsComplete() {
			return false
		}
	}
	return true
}

func (s *Service) mergeLocalBursts(query *wire.ArchiveCall_Lookup, stored []*wire.BurstInfo) []*wire.BurstInfo {
	id, bursts := wire.ParseID(query.Group), stored
	tokens := []uint64{s.layers.Controller.GetFloor(id).GetToken()}
	if g := s.groups[id]; g != nil {
		tokens = slices.AppendSeq(tokens, maps.Keys(g.bursts))
		for _, grant := range g.grants {
			tokens = append(tokens, grant.Token)
		}
	}
	for _, token := range tokens {
		if token <= query.AfterToken || token > query.LastToken {
			continue
		}
		if b := s.findBurst(id, token); b != nil && b.info != nil {
			bursts = append(bursts, b.info)
		} else if undated := s.describeUndatedHold(id, token); undated != nil {
			bursts = append(bursts, undated)
		}
	}
	bursts = slices.DeleteFunc(bursts, s.hasExpired)
	slices.SortStableFunc(bursts, func(a, b *wire.BurstInfo) int {
		return cmp.Or(cmp.Compare(b.Token, a.Token), compareProgress(b, a))
	})
	bursts = slices.CompactFunc(bursts, func(a, b *wire.BurstInfo) bool { return a.Token == b.Token })
	return bursts[:min(len(bursts), lookupLimit)]
}
