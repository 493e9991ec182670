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
	// listingLimit is the most bursts of one listing.
	listingLimit = 16
	// listingCacheDuration lets the listeners of a large group share one listing.
	listingCacheDuration = 100 * time.Millisecond
	maxListingCount      = 8192
	maxWaiterCount       = 8192
)

// listingKey selects the bursts with afterToken < token <= lastToken.
type listingKey struct {
	group                 wire.ID
	afterToken, lastToken uint64
	scope                 scope
	// isExhaustive waits for every store, even if the first ones have answered in full.
	isExhaustive bool
}

// isOpenEnded reports whether k selects future bursts too. A listing that began before a request may lack one that was
// confirmed as stored since, and no notice invalidates it.
func (k listingKey) isOpenEnded() bool { return k.lastToken >= math.MaxUint64-1 }

func newBurstKey(id wire.ID, token uint64, scope scope) listingKey {
	return listingKey{group: id, afterToken: token - 1, lastToken: token, scope: scope}
}

// listing merges what the replicas and the stores know of some bursts.
type listing struct {
	listingKey
	// sources has the answers for each token, the best first.
	sources               map[uint64][]source
	waiters               []func(*listing)
	startedAt, finishedAt clock.Time
	// nextWaiters arrived while an open-ended listing was running. They share the next one.
	nextWaiters []func(*listing)
	// isStale says that a burst has changed since the servers were asked.
	isStale bool
	// bursts has the best description of the newest bursts, newest first.
	bursts []*wire.BurstInfo
	coverage
}

// coverage says what the servers that did not answer a listing may have.
type coverage struct {
	// isPartial says that they may have more than the others.
	isPartial bool
	// mayLackConfirmed says that they may have both copies of a version that was confirmed as stored.
	mayLackConfirmed bool
}

type source struct {
	server wire.ID
	info   *wire.BurstInfo
}

func (l *listing) isOutdated(now clock.Time) bool {
	return l.finishedAt != 0 && (l.isStale || now.Sub(l.finishedAt) > listingCacheDuration)
}

func (s *Service) invalidateListing(key listingKey) {
	if l := s.listings[key]; l != nil {
		l.isStale = true
	}
}

// listBursts passes a finished listing to done, possibly before it returns. done must not modify it.
func (s *Service) listBursts(key listingKey, done func(*listing)) {
	l := s.listings[key]
	isRunning := l != nil && l.finishedAt == 0
	b := s.findBurst(key.group, key.lastToken)
	switch isCached := key.afterToken+1 == key.lastToken && b != nil && !s.hasExpired(b.info); {
	case key.afterToken >= key.lastToken:
		done(&listing{})
	case isCached && b.info.IsComplete():
		done(&listing{bursts: []*wire.BurstInfo{s.addTiming(key.group, b.info)}})
	case isCached && b.archived != nil && !s.hasExpired(b.archived) && !key.isExhaustive:
		info := s.addTiming(key.group, b.archived)
		sources := map[uint64][]source{b.token: {{s.layers.Overlay.SelfID(), info}}}
		done(&listing{listingKey: key, bursts: []*wire.BurstInfo{info}, sources: sources})
	case isRunning && key.isOpenEnded() && len(l.nextWaiters) < maxWaiterCount:
		l.nextWaiters = append(l.nextWaiters, done)
	case isRunning && !key.isOpenEnded() && len(l.waiters) < maxWaiterCount:
		l.waiters = append(l.waiters, done)
	case l != nil && !isRunning && !key.isOpenEnded() && !l.isOutdated(s.getTime()):
		done(l)
	case isRunning, len(s.listings) >= maxListingCount:
		done(&listing{coverage: coverage{isPartial: true, mayLackConfirmed: true}})
	default:
		s.startListing(key, done)
	}
}

func (s *Service) startListing(key listingKey, waiters ...func(*listing)) {
	s.useGroup(key.group)
	s.listings[key] = &listing{listingKey: key, waiters: waiters}
	s.runListing(s.listings[key])
}

func (s *Service) runListing(l *listing) {
	l.sources, l.bursts, l.isStale, l.startedAt = map[uint64][]source{}, nil, false, s.getTime()
	lookup := &wire.ArchiveCall_Lookup{Group: l.group.Bytes(), AfterToken: l.afterToken, LastToken: l.lastToken}
	// The replicas have the best version of a recent burst in memory.
	isKnown := func(info *wire.BurstInfo) bool {
		return info.IsComplete() || s.getWallMillis()-getEndMillis(info) < cacheDuration.Milliseconds()
	}
	s.askStores(storeQuery{
		scope: l.scope, group: l.group, afterToken: l.afterToken, lastToken: l.lastToken,
		request: &wire.ArchiveCall{Method: &wire.ArchiveCall_Lookup_{Lookup: lookup}}, collect: l.addResult,
		isSufficient: func() bool { return l.hasEveryBurst(isKnown) },
	}, func(silent []wire.ID) {
		if l.isStale && !l.hasEveryBurst((*wire.BurstInfo).IsComplete) {
			s.runListing(l)
			return
		}
		l.finishedAt, l.coverage = s.getTime(), coverage{s.mayHideRecords(silent), s.mayHideBothCopies(silent)}
		if len(l.nextWaiters) > 0 {
			s.startListing(l.listingKey, l.nextWaiters...)
		}
		for _, done := range l.waiters {
			done(l)
		}
		l.waiters, l.nextWaiters = nil, nil
	})
}

func (l *listing) addResult(server wire.ID, result *wire.ArchiveResult) (isFinished bool) {
	for _, info := range result.Bursts {
		l.sources[info.Token] = append(l.sources[info.Token], source{server, info})
		sources := l.sources[info.Token]
		slices.SortStableFunc(sources, func(a, b source) int { return compareProgress(b.info, a.info) })
		for _, other := range sources {
			sources[0].info.HasEnded = sources[0].info.HasEnded || other.info.HasEnded
			sources[0].info.AgeMs = max(sources[0].info.AgeMs, other.info.AgeMs)
		}
	}
	l.bursts = l.bursts[:0]
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(l.sources))) {
		if len(l.bursts) < listingLimit {
			l.bursts = append(l.bursts, l.sources[token][0].info)
		}
	}
	return l.hasEveryBurst((*wire.BurstInfo).IsComplete)
}

// hasEveryBurst reports whether each token of the page has a burst that satisfies isKnown.
func (l *listing) hasEveryBurst(isKnown func(*wire.BurstInfo) bool) bool {
	for index, info := range l.bursts {
		if info.Token != l.lastToken-uint64(index) || !isKnown(info) {
			return false
		}
	}
	return !l.isExhaustive && uint64(len(l.bursts)) == min(l.lastToken-l.afterToken, listingLimit)
}

// compareProgress orders the versions of one burst, the best last.
func compareProgress(a, b *wire.BurstInfo) int {
	switch {
	case a.Supersedes(b):
		return 1
	case b.Supersedes(a):
		return -1
	}
	return cmp.Compare(a.ExpiresAtMs, b.ExpiresAtMs)
}

// serveLookup answers from memory, the disk and the local replica.
func (s *Service) serveLookup(caller wire.ID, query *wire.ArchiveCall_Lookup, reply replyFunc) {
	id := wire.ParseID(query.Group)
	finish := func(result *wire.ArchiveResult) {
		result.Bursts = s.mergeLocalBursts(query, result.Bursts)
		for index, info := range result.Bursts {
			result.Bursts[index] = s.addTiming(id, info)
			if b := s.findBurst(id, info.Token); b != nil && !info.IsComplete() && caller != s.layers.Overlay.SelfID() {
				b.addWatchingServer(caller)
			}
		}
		if s.layers.Host.GetRange(s.getRangeID(id)) != nil && !s.hasCurrentReplica(id) {
			result.Refusal = unavailable // It may yet apply further grants.
		}
		reply(result)
	}
	if s.isInMemory(id, query.AfterToken, query.LastToken) {
		finish(&wire.ArchiveResult{})
		return
	}
	s.readUnexpired(func(result *wire.ArchiveResult, now int64) (err error) {
		result.Bursts, err = s.archive.Lookup(query, listingLimit, now)
		return err
	}, finish)
}

// addTiming returns info, or a copy with AgeMs and IsAwaited if the local replica showed the hold. AgeMs is a
// lower bound, and a listing takes the greatest. It can only add a burst to a listener's missed ones.
func (s *Service) addTiming(id wire.ID, info *wire.BurstInfo) *wire.BurstInfo {
	if b := s.findBurst(id, info.Token); b != nil && b.grantedAt != 0 {
		info = proto.CloneOf(info)
		info.AgeMs = uint32(s.env.Scheduler.Since(b.grantedAt).Milliseconds())
		info.IsAwaited = s.getTime().Add(awaitedLifetime) <= b.awaitedUntil
	}
	return info
}

// isInMemory reports whether the disk has nothing to add to a lookup. It can have a burst before the replica applies its grant.
func (s *Service) isInMemory(id wire.ID, afterToken, lastToken uint64) bool {
	for token := lastToken; token > afterToken && lastToken-token < listingLimit; token-- {
		b := s.findBurst(id, token)
		if b == nil || s.hasExpired(b.getBestInfo()) || !b.getBestInfo().IsComplete() {
			return false
		}
	}
	return true
}

func (s *Service) mergeLocalBursts(query *wire.ArchiveCall_Lookup, bursts []*wire.BurstInfo) []*wire.BurstInfo {
	id := wire.ParseID(query.Group)
	isOutside := func(token uint64) bool { return token <= query.AfterToken || token > query.LastToken }
	if state := s.layers.Controller.GetFloor(id); getDefinition(state) != nil && !isOutside(state.Token) {
		latest := proto.CloneOf(state.Burst)
		latest.HasEnded, bursts = !state.Held, append(bursts, latest)
	}
	if g := s.groups[id]; g != nil {
		for token, b := range g.bursts {
			if b.getBestInfo() != nil && !isOutside(token) {
				bursts = slices.Insert(bursts, 0, b.getBestInfo())
			}
		}
	}
	bursts = slices.DeleteFunc(bursts, s.hasExpired)
	slices.SortStableFunc(bursts, func(a, b *wire.BurstInfo) int {
		return cmp.Or(cmp.Compare(b.Token, a.Token), compareProgress(b, a))
	})
	bursts = slices.CompactFunc(bursts, func(a, b *wire.BurstInfo) bool { return a.Token == b.Token })
	return bursts[:min(len(bursts), listingLimit)]
}
