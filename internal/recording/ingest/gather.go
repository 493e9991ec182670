package ingest

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/replication"
)

// gathering is the progress of collecting a burst from the servers that have parts of it.
type gathering struct {
	gatherWaiters []func(wire.RecordingRefusal)
	// mergedCounts has how many frames each server had when it was last read.
	mergedCounts map[wire.ID]uint32
	// coverage is that of the last listing.
	coverage
}

// gather adds the description and the frames that any server has, and then runs done. With the
// refusal unavailable, more may exist than was found.
func (b *Burst) gather(scope replication.Scope, done func(wire.RecordingRefusal)) {
	switch {
	case b.info.IsComplete():
		done(accepted)
	case len(b.gatherWaiters) >= maxWaiterCount:
		done(unavailable)
	case len(b.gatherWaiters) > 0:
		b.gatherWaiters = append(b.gatherWaiters, done)
	default:
		b.gatherWaiters = append(b.gatherWaiters, done)
		b.service.ListBursts(NewBurstKey(b.group.id, b.token, scope), b.mergeListing)
	}
}

func (b *Burst) mergeListing(l *Listing) {
	sources := l.sources[b.token]
	b.coverage = l.coverage
	for _, found := range sources {
		if b.mergeInfo(found.info); found.info.IsAwaited {
			b.awaitedUntil = max(b.awaitedUntil, l.startedAt.Add(awaitedLifetime))
		}
	}
	if len(sources) == 0 {
		b.finishGathering(l.explainAbsence())
		return
	}
	b.readSources(l.ListingKey, sources, accepted)
}

// readSources reads one server after the other until the burst is complete.
func (b *Burst) readSources(key ListingKey, sources []source, refusal wire.RecordingRefusal) {
	switch {
	case b.info.IsComplete():
		b.finishGathering(accepted)
	case len(sources) > 0:
		b.readSource(sources[0], func(hasFailed bool) {
			if hasFailed {
				refusal = unavailable
			}
			b.readSources(key, sources[1:], refusal)
		})
	case refusal != accepted && !key.isExhaustive:
		// The listing may have ended at the answer of the server that has now failed.
		key.isExhaustive = true
		b.service.ListBursts(key, b.mergeListing)
	default:
		b.finishGathering(refusal)
	}
}

func (b *Burst) readSource(next source, done func(hasFailed bool)) {
	s := b.service
	isOwnMemory := next.server == s.Overlay.SelfID() && next.info.PresentFrameCount <= b.info.PresentFrameCount
	hasNothingNew := next.info.PresentFrameCount <= b.mergedCounts[next.server] ||
		b.frames.listMissing(0, next.info.FrameCount, 1) == nil
	if isOwnMemory || hasNothingNew {
		done(false)
		return
	}
	read := &wire.ArchiveCall_Read{Group: b.group.id.Bytes(), Token: b.token}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Read_{Read: read}}
	s.Store.Call(next.server, request, func(result *wire.ArchiveResult) {
		if result.Refusal != accepted || len(result.Bursts) != 1 ||
			b.mergeAudio(result.Bursts[0], result.Audio) != nil {
			done(true)
			return
		}
		if b.mergedCounts == nil {
			b.mergedCounts = map[wire.ID]uint32{}
		}
		b.mergedCounts[next.server] = result.Bursts[0].PresentFrameCount
		done(false)
	})
}

func (b *Burst) finishGathering(refusal wire.RecordingRefusal) {
	waiters := b.gatherWaiters
	b.gatherWaiters, b.lastUsed = nil, b.service.getTime()
	for _, done := range waiters {
		done(refusal)
	}
}

// serveRead answers with the frames in memory or on the disk, whichever has more.
func (s *Service) serveRead(read *wire.ArchiveCall_Read, reply replication.ReplyFunc) {
	id := wire.ParseID(read.Group)
	finish := func(result *wire.ArchiveResult) {
		var stored *wire.BurstInfo
		if len(result.Bursts) > 0 {
			stored = result.Bursts[0]
		}
		b := s.findBurst(id, read.Token)
		if b != nil && b.info.GetPresentFrameCount() > 0 && b.info.Supersedes(stored) {
			result = &wire.ArchiveResult{Bursts: []*wire.BurstInfo{b.info}, Audio: b.frames.acquireAudio()}
		}
		reply(result)
	}
	b := s.findBurst(id, read.Token)
	if b != nil && b.getBestInfo() == b.info && s.isInMemory(id, read.Token-1, read.Token) {
		finish(&wire.ArchiveResult{})
	} else {
		s.Store.ReadStoredBurst(id, read.Token, finish)
	}
}

// LoadBurst passes the burst to done with every frame that exists, unless its hold is in progress. The audio
// is acquired.
func (s *Service) LoadBurst(
	id wire.ID, token uint64, scope replication.Scope, done func(*Burst, wire.RecordingRefusal),
) {
	if token == 0 {
		done(nil, notFound)
		return
	}
	if s.isMemoryExhausted() {
		done(nil, unavailable)
		return
	}
	if cached := s.findBurst(id, token); cached != nil && !cached.isInUse() && s.Store.HasExpired(cached.info) {
		cached.evict() // Its stores may have extended it.
	}
	b := s.useBurst(id, token)
	b.gather(scope, func(refusal wire.RecordingRefusal) {
		switch {
		case refusal != accepted:
		case !b.info.IsRecorded() || s.Store.HasExpired(b.info):
			refusal = notFound
		case !b.info.HasEnded && !b.info.IsFinal:
			refusal = unavailable
		case b.info.PresentFrameCount == 0 && b.IsPartial, !b.info.IsComplete() && b.MayLackConfirmed:
			refusal = unavailable
		case b.info.PresentFrameCount == 0 && b.info.IsComplete():
			refusal = notFound
		case b.info.PresentFrameCount == 0:
			refusal = b.explainAbsence()
		}
		b.frames.acquireAudio()
		done(b, refusal)
	})
}
