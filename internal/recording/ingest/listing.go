package ingest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/recording/replication"
)

const (
	// ListingLimit is the most bursts of one listing.
	ListingLimit = 16
	// listingCacheDuration lets the listeners of a large group share one listing.
	listingCacheDuration = 100 * time.Millisecond
	maxListingCount      = 8192
	maxWaiterCount       = 8192
)

// ListingKey selects the bursts with afterToken < token <= lastToken.
type ListingKey struct {
	group                 wire.ID
	afterToken, lastToken uint64
	scope                 replication.Scope
	// isExhaustive waits for every store, even if the first ones have answered in full.
	isExhaustive bool
}

// isOpenEnded reports whether k selects future bursts too. A listing that began before a request may lack one that was
// confirmed as stored since, and no notice invalidates it.
func (k ListingKey) isOpenEnded() bool { return k.lastToken >= math.MaxUint64-1 }

// NewRangeKey selects the bursts with afterToken < token <= lastToken.
func NewRangeKey(id wire.ID, afterToken, lastToken uint64) ListingKey {
	return ListingKey{group: id, afterToken: afterToken, lastToken: lastToken}
}

// NewBurstKey selects one burst.
func NewBurstKey(id wire.ID, token uint64, scope replication.Scope) ListingKey {
	return ListingKey{group: id, afterToken: token - 1, lastToken: token, scope: scope}
}

// Listing merges what the replicas and the stores know of some bursts.
type Listing struct {
	ListingKey
	// sources has the answers for each token, the best first.
	sources               map[uint64][]source
	waiters               []func(*Listing)
	startedAt, finishedAt clock.Time
	// nextWaiters arrived while an open-ended listing was running. They share the next one.
	nextWaiters []func(*Listing)
	// isStale says that a burst has changed since the servers were asked.
	isStale bool
	// Bursts has the best description of the newest bursts, newest first.
	Bursts []*wire.BurstInfo
	coverage
}

// coverage says what the servers that did not answer a listing may have.
type coverage struct {
	// IsPartial says that they may have more than the others.
	IsPartial bool
	// MayLackConfirmed says that they may have both copies of a version that was confirmed as stored.
	MayLackConfirmed bool
	// IsAbsenceALoss is that of any answer's wire.ArchiveResult.
	IsAbsenceALoss bool
}

// explainAbsence returns the refusal for a burst of which no server that has answered has a frame.
func (c coverage) explainAbsence() wire.RecordingRefusal {
	switch {
	case c.IsPartial:
		return unavailable
	case c.IsAbsenceALoss:
		return lost
	default:
		return notFound
	}
}

type source struct {
	server wire.ID
	info   *wire.BurstInfo
}

func (l *Listing) isOutdated(now clock.Time) bool {
	return l.finishedAt != 0 && (l.isStale || now.Sub(l.finishedAt) > listingCacheDuration)
}

func (s *Service) invalidateListing(key ListingKey) {
	if l := s.listings[key]; l != nil {
		l.isStale = true
	}
}

// ListBursts passes a finished listing to done, possibly before it returns. done must not modify it.
func (s *Service) ListBursts(key ListingKey, done func(*Listing)) {
	l := s.listings[key]
	isRunning := l != nil && l.finishedAt == 0
	b := s.findBurst(key.group, key.lastToken)
	switch isCached := key.afterToken+1 == key.lastToken && b != nil && !s.Store.HasExpired(b.info); {
	case key.afterToken >= key.lastToken:
		done(&Listing{})
	case isCached && b.info.IsComplete():
		done(&Listing{Bursts: []*wire.BurstInfo{s.addTiming(key.group, b.info)}})
	case isCached && b.archived != nil && !s.Store.HasExpired(b.archived) && !key.isExhaustive:
		info := s.addTiming(key.group, b.archived)
		sources := map[uint64][]source{b.token: {{s.Overlay.SelfID(), info}}}
		done(&Listing{ListingKey: key, Bursts: []*wire.BurstInfo{info}, sources: sources})
	case isRunning && key.isOpenEnded() && len(l.nextWaiters) < maxWaiterCount:
		l.nextWaiters = append(l.nextWaiters, done)
	case isRunning && !key.isOpenEnded() && len(l.waiters) < maxWaiterCount:
		l.waiters = append(l.waiters, done)
	case l != nil && !isRunning && !key.isOpenEnded() && !l.isOutdated(s.getTime()):
		done(l)
	case isRunning, len(s.listings) >= maxListingCount:
		done(&Listing{coverage: coverage{IsPartial: true, MayLackConfirmed: true}})
	default:
		s.startListing(key, done)
	}
}

func (s *Service) startListing(key ListingKey, waiters ...func(*Listing)) {
	s.useGroup(key.group)
	s.listings[key] = &Listing{ListingKey: key, waiters: waiters}
	s.runListing(s.listings[key])
}

func (s *Service) runListing(l *Listing) {
	l.sources, l.Bursts, l.isStale, l.startedAt = map[uint64][]source{}, nil, false, s.getTime()
	lookup := &wire.ArchiveCall_Lookup{Group: l.group.Bytes(), AfterToken: l.afterToken, LastToken: l.lastToken}
	// The replicas have the best version of a recent burst in memory.
	isKnown := func(info *wire.BurstInfo) bool {
		return info.IsComplete() || s.getWallMillis()-info.GetEndMillis() < cacheDuration.Milliseconds()
	}
	s.Store.AskStores(replication.Query{
		Scope: l.scope, Group: l.group, AfterToken: l.afterToken, LastToken: l.lastToken,
		Request: &wire.ArchiveCall{Method: &wire.ArchiveCall_Lookup_{Lookup: lookup}}, Collect: l.addResult,
		IsSufficient: func() bool { return l.hasEveryBurst(isKnown) },
	}, func(silent []wire.ID) {
		if l.isStale && !l.hasEveryBurst((*wire.BurstInfo).IsComplete) {
			s.runListing(l)
			return
		}
		l.finishedAt = s.getTime()
		l.IsPartial, l.MayLackConfirmed = s.Store.MayHideRecords(silent), s.Store.MayHideBothCopies(silent)
		if len(l.nextWaiters) > 0 {
			s.startListing(l.ListingKey, l.nextWaiters...)
		}
		for _, done := range l.waiters {
			done(l)
		}
		l.waiters, l.nextWaiters = nil, nil
	})
}

func (l *Listing) addResult(server wire.ID, result *wire.ArchiveResult) (isFinished bool) {
	l.IsAbsenceALoss = l.IsAbsenceALoss || result.IsAbsenceALoss
	for _, info := range result.Bursts {
		l.sources[info.Token] = append(l.sources[info.Token], source{server, info})
		sources := l.sources[info.Token]
		slices.SortStableFunc(sources, func(a, b source) int { return CompareProgress(b.info, a.info) })
		for _, other := range sources {
			sources[0].info.HasEnded = sources[0].info.HasEnded || other.info.HasEnded
			sources[0].info.AgeMs = max(sources[0].info.AgeMs, other.info.AgeMs)
		}
	}
	l.Bursts = l.Bursts[:0]
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(l.sources))) {
		if len(l.Bursts) < ListingLimit {
			l.Bursts = append(l.Bursts, l.sources[token][0].info)
		}
	}
	return l.hasEveryBurst((*wire.BurstInfo).IsComplete)
}

// hasEveryBurst reports whether each token of the page has a burst that satisfies isKnown.
func (l *Listing) hasEveryBurst(isKnown func(*wire.BurstInfo) bool) bool {
	for index, info := range l.Bursts {
		if info.Token != l.lastToken-uint64(index) || !isKnown(info) {
			return false
		}
	}
	return !l.isExhaustive && uint64(len(l.Bursts)) == min(l.lastToken-l.afterToken, ListingLimit)
}

// CompareProgress orders the versions of one burst, the best last.
func CompareProgress(a, b *wire.BurstInfo) int {
	switch {
	case a.Supersedes(b):
		return 1
	case b.Supersedes(a):
		return -1
	}
	return cmp.Compare(a.ExpiresAtMs, b.ExpiresAtMs)
}

// serveLookup answers from memory, the disk and the local replica.
func (s *Service) serveLookup(caller wire.ID, query *wire.ArchiveCall_Lookup, reply replication.ReplyFunc) {
	id := wire.ParseID(query.Group)
	finish := func(result *wire.ArchiveResult) {
		result.Bursts = s.mergeLocalBursts(query, result.Bursts)
		result.IsAbsenceALoss = query.AfterToken+1 == query.LastToken && s.isAbsenceALoss(id, query.LastToken)
		for index, info := range result.Bursts {
			result.Bursts[index] = s.addTiming(id, info)
			if b := s.findBurst(id, info.Token); b != nil && !info.IsComplete() && caller != s.Overlay.SelfID() {
				b.addWatchingServer(caller)
			}
		}
		if s.Locations.GetLocalRange(id) != nil && !s.Locations.HasCurrentReplica(id) {
			result.Refusal = unavailable // It may yet apply further grants.
		}
		reply(result)
	}
	if s.isInMemory(id, query.AfterToken, query.LastToken) {
		finish(&wire.ArchiveResult{})
		return
	}
	s.Store.LookUpBursts(query, ListingLimit, finish)
}

// isAbsenceALoss reports whether the local replica expects a recording of token, and a failure may have destroyed
// both copies. Without such a failure, the hold had no speech, or its talker has not uploaded it.
func (s *Service) isAbsenceALoss(id wire.ID, token uint64) bool {
	return s.Controller.ExpectsRecording(id, token, s.getWallMillis()) &&
		(floor.PrecedesGeneration(token, s.Locations.LocateRange(id).Generation) ||
			!s.Store.FindDoubleLossTime().IsZero())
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

// isInMemory reports whether the disk has nothing to add to a lookup. It can have a burst before the replica applies
// its grant.
func (s *Service) isInMemory(id wire.ID, afterToken, lastToken uint64) bool {
	for token := lastToken; token > afterToken && lastToken-token < ListingLimit; token-- {
		b := s.findBurst(id, token)
		if b == nil || s.Store.HasExpired(b.getBestInfo()) || !b.getBestInfo().IsComplete() {
			return false
		}
	}
	return true
}

func (s *Service) mergeLocalBursts(query *wire.ArchiveCall_Lookup, bursts []*wire.BurstInfo) []*wire.BurstInfo {
	id := wire.ParseID(query.Group)
	isOutside := func(token uint64) bool { return token <= query.AfterToken || token > query.LastToken }
	if state := s.Controller.GetFloor(id); getDefinition(state) != nil && !isOutside(state.Token) {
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
	bursts = slices.DeleteFunc(bursts, s.Store.HasExpired)
	slices.SortStableFunc(bursts, func(a, b *wire.BurstInfo) int {
		return cmp.Or(cmp.Compare(b.Token, a.Token), CompareProgress(b, a))
	})
	bursts = slices.CompactFunc(bursts, func(a, b *wire.BurstInfo) bool { return a.Token == b.Token })
	return bursts[:min(len(bursts), ListingLimit)]
}

// FindExpiry passes the Unix milliseconds at which a burst expires to done, or zero if it does not exist.
// It passes fallback if a server that may have the burst does not answer.
func (s *Service) FindExpiry(id wire.ID, token uint64, fallback int64, done func(expiresAt int64)) {
	switch b := s.findBurst(id, token); {
	case b != nil && b.info.GetStartedAtMs() != 0:
		done(b.info.ExpiresAtMs)
	case b != nil && b.listedExpiry != nil:
		done(*b.listedExpiry)
	default:
		s.ListBursts(NewBurstKey(id, token, replication.AskIndexedStores), func(l *Listing) {
			switch {
			case len(l.Bursts) > 0:
				if !s.isMemoryExhausted() {
					s.useBurst(id, token).listedExpiry = new(l.Bursts[0].ExpiresAtMs)
				}
				done(l.Bursts[0].ExpiresAtMs)
			case l.IsPartial:
				done(fallback)
			default:
				done(0)
			}
		})
	}
}
