package recording

import "ringtalk/internal/base/wire"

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
func (b *burst) gather(scope scope, done func(wire.RecordingRefusal)) {
	switch {
	case b.info.IsComplete():
		done(accepted)
	case len(b.gatherWaiters) >= maxWaiterCount:
		done(unavailable)
	case len(b.gatherWaiters) > 0:
		b.gatherWaiters = append(b.gatherWaiters, done)
	default:
		b.gatherWaiters = append(b.gatherWaiters, done)
		b.service.listBursts(newBurstKey(b.group.id, b.token, scope), b.mergeListing)
	}
}

func (b *burst) mergeListing(l *listing) {
	sources := l.sources[b.token]
	b.coverage = l.coverage
	for _, found := range sources {
		if b.mergeInfo(found.info); found.info.IsAwaited {
			b.awaitedUntil = max(b.awaitedUntil, l.startedAt.Add(awaitedLifetime))
		}
	}
	switch {
	case len(sources) == 0 && l.isPartial:
		b.finishGathering(unavailable)
	case len(sources) == 0:
		b.finishGathering(notFound)
	default:
		b.readSources(l.listingKey, sources, accepted)
	}
}

// readSources reads one server after the other until the burst is complete.
func (b *burst) readSources(key listingKey, sources []source, refusal wire.RecordingRefusal) {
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
		b.service.listBursts(key, b.mergeListing)
	default:
		b.finishGathering(refusal)
	}
}

func (b *burst) readSource(next source, done func(hasFailed bool)) {
	s := b.service
	isOwnMemory := next.server == s.layers.Overlay.SelfID() && next.info.PresentFrameCount <= b.info.PresentFrameCount
	hasNothingNew := next.info.PresentFrameCount <= b.mergedCounts[next.server] ||
		b.frames.listMissing(0, next.info.FrameCount, 1) == nil
	if isOwnMemory || hasNothingNew {
		done(false)
		return
	}
	read := &wire.ArchiveCall_Read{Group: b.group.id.Bytes(), Token: b.token}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Read_{Read: read}}
	s.call(next.server, request, func(result *wire.ArchiveResult) {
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

func (b *burst) finishGathering(refusal wire.RecordingRefusal) {
	waiters := b.gatherWaiters
	b.gatherWaiters, b.lastUsed = nil, b.service.getTime()
	for _, done := range waiters {
		done(refusal)
	}
}

// serveRead answers with the frames in memory or on the disk, whichever has more.
func (s *Service) serveRead(read *wire.ArchiveCall_Read, reply replyFunc) {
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
		s.readStoredBurst(id, read.Token, finish)
	}
}
