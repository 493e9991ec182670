package recording

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

const (
	// Downloads take at most maxChunksPerSecond datagrams of a server, about 5% of a core, and delay a
	// live frame by at most maxChunkBurst of them.
	maxChunksPerSecond = 5000
	maxChunkBurst      = 256
	// maxListSize keeps a ListReply within one datagram, in bytes.
	maxListSize = transport.MaxUnfragmentedSize - 64
	// listEntryOverhead is the most bytes that the tag and the length of a listed burst take.
	listEntryOverhead = 3
	// A server near its limit spends nearCapacityChunkCost times as much of its budget on each chunk.
	nearCapacityChunkCost = 8
)

func (s *Service) handleListRequest(session *transport.Session, request *wire.ListRequest) {
	id, peer, reply := wire.ParseID(request.Group), session.Peer(), &wire.ListReply{Id: request.Id}
	send := func(refusal wire.RecordingRefusal) {
		reply.Refusal = refusal
		session.SendProto(wire.KindListReply, reply)
	}
	if known := s.groups[id]; known != nil && !request.IncludesEarlierMemberships {
		delete(known.authorizations, peer.ID) // It may precede the present membership.
	}
	s.checkMembership(id, peer.ID, func(access entitlement, refusal wire.RecordingRefusal) {
		if refusal == notEntitled && s.mayRestoreGroup(id, cmp.Or(request.AfterToken, request.LastToken)) {
			reply.IsPartial, reply.OlderToken = true, new(uint64(0))
			send(accepted)
			return
		} else if refusal != accepted {
			send(refusal)
			return
		}
		key := listingKey{group: id, afterToken: request.AfterToken, lastToken: request.LastToken}
		s.listBursts(key, func(l *listing) {
			access := s.selectMemberships(access, l.bursts, request)
			recent := s.selectRecent(l.bursts, request.MaxAgeMs)
			s.selectEntitled(peer, access, recent, func(bursts []*wire.BurstInfo, err error) {
				if err != nil {
					send(unavailable)
					return
				}
				// A page is the last if a filter has removed its oldest burst, and so every earlier one.
				mayContinue := len(bursts) == len(l.bursts) ||
					len(recent) == len(l.bursts) && hasEarlierAccess(access, l.bursts)
				if mayContinue && len(l.bursts) == listingLimit {
					reply.NextToken = l.bursts[listingLimit-1].Token - 1
				}
				reply.IsPartial = l.isPartial && mayContinue
				if fillListReply(reply, bursts); request.MinAgeMs != 0 {
					reply.OlderToken = new(s.findOlderToken(bursts, request.MinAgeMs))
				}
				send(accepted)
				if len(bursts) == 1 && request.MinAgeMs == 0 {
					s.followListReply(session, request, bursts[0])
				}
			})
		})
	})
}

// mayRestoreGroup reports whether a group that the latest read did not find may have been lost after it granted token.
// A listener must then keep asking.
func (s *Service) mayRestoreGroup(id wire.ID, token uint64) bool {
	lostAtMillis, mayBeLost := s.layers.Directory.GetLossTime(id)
	g := s.groups[id]
	return g != nil && g.isUnknownGroup && mayBeLost && s.isLossRecent(lostAtMillis) &&
		floor.PrecedesGeneration(token, uint64(lostAtMillis/1000))
}

// selectMemberships returns the suffix of access that request asks for.
func (s *Service) selectMemberships(access entitlement, bursts []*wire.BurstInfo, request *wire.ListRequest) entitlement {
	isUnseen := func(info *wire.BurstInfo) bool {
		ageMillis := s.measureAge(info) // It is negative after a wrong wall clock.
		return access[:1].Contains(info.GroupVersion) && max(ageMillis, -ageMillis) < int64(request.UnassignedAgeMs)
	}
	for !request.IncludesEarlierMemberships && len(access) > 1 && !slices.ContainsFunc(bursts, isUnseen) {
		access = access[1:]
	}
	return access
}

// hasEarlierAccess reports whether access covers a version of the group at or before the oldest of bursts.
func hasEarlierAccess(access entitlement, bursts []*wire.BurstInfo) bool {
	return access.GetFirstVersion() <= bursts[len(bursts)-1].GroupVersion
}

// followListReply saves a listener round trips: it sends the audio of a complete burst at once, and
// repeats the reply when an incomplete one completes here.
func (s *Service) followListReply(session *transport.Session, request *wire.ListRequest, info *wire.BurstInfo) {
	if !info.IsComplete() && !s.isMemoryExhausted() {
		s.useBurst(wire.ParseID(request.Group), info.Token).addWatchingListener(session, request)
	} else if request.Prefetch != nil && info.IsComplete() && info.FrameCount > request.PlayedFrameCount {
		s.handleDownloadRequest(session, request.Prefetch)
	}
}

// selectRecent omits the bursts that ended more than maxAgeMillis ago, unless that is zero. bursts is in
// descending order of token. A burst that follows a recent one is recent, even if a wrong wall clock has dated it.
func (s *Service) selectRecent(bursts []*wire.BurstInfo, maxAgeMillis uint32) (recent []*wire.BurstInfo) {
	followsRecent, limit := maxAgeMillis == 0, int64(maxAgeMillis)
	for _, info := range slices.Backward(bursts) {
		if ageMillis := s.measureAge(info) - (getEndMillis(info) - info.StartedAtMs); followsRecent || ageMillis <= limit {
			// A date far in the future is wrong, and implies nothing about the later bursts.
			recent, followsRecent = append(recent, info), followsRecent || ageMillis >= -limit
		}
	}
	slices.Reverse(recent)
	return recent
}

// measureAge returns the milliseconds since the start of a burst.
func (s *Service) measureAge(info *wire.BurstInfo) int64 {
	if info.AgeMs != 0 { // It does not depend on two wall clocks.
		return int64(info.AgeMs)
	}
	return s.layers.Overlay.MeasureAge(time.UnixMilli(info.StartedAtMs)).Milliseconds()
}

// findOlderToken returns the first of bursts that began at least minAgeMillis ago, or zero.
func (s *Service) findOlderToken(bursts []*wire.BurstInfo, minAgeMillis uint32) uint64 {
	for _, info := range bursts {
		if info.StartedAtMs != 0 && s.measureAge(info) >= int64(minAgeMillis) {
			return info.Token
		}
	}
	return 0
}

func fillListReply(reply *wire.ListReply, bursts []*wire.BurstInfo) {
	size := 0
	for _, info := range bursts {
		listed := describeForHandset(info)
		if size += proto.Size(listed) + listEntryOverhead; size > maxListSize {
			reply.NextToken = info.Token
			return
		}
		reply.Bursts = append(reply.Bursts, listed)
	}
}

// describeForHandset omits what a handset knows or does not need.
func describeForHandset(info *wire.BurstInfo) *wire.BurstInfo {
	reduced := proto.CloneOf(info)
	reduced.Group, reduced.GroupVersion, reduced.FrameLimit, reduced.IsAwaited = "", 0, 0, false
	return reduced
}

// loadBurst passes the burst to done with every frame that exists, unless its hold is in progress. The audio
// is acquired.
func (s *Service) loadBurst(id wire.ID, token uint64, scope scope, done func(*burst, wire.RecordingRefusal)) {
	if token == 0 {
		done(nil, notFound)
		return
	}
	if s.isMemoryExhausted() {
		done(nil, unavailable)
		return
	}
	if cached := s.findBurst(id, token); cached != nil && !cached.isInUse() && s.hasExpired(cached.info) {
		cached.evict() // Its stores may have extended it.
	}
	b := s.useBurst(id, token)
	b.gather(scope, func(refusal wire.RecordingRefusal) {
		switch {
		case refusal != accepted:
		case !b.info.IsRecorded() || s.hasExpired(b.info):
			refusal = notFound
		case !b.info.HasEnded && !b.info.IsFinal:
			refusal = unavailable
		case b.info.PresentFrameCount == 0 && b.isPartial, !b.info.IsComplete() && b.mayLackConfirmed:
			refusal = unavailable
		case b.info.PresentFrameCount == 0:
			refusal = notFound
		}
		b.frames.acquireAudio()
		done(b, refusal)
	})
}

func (s *Service) handleDownloadRequest(session *transport.Session, request *wire.DownloadRequest) {
	id, peer := wire.ParseID(request.Group), session.Peer()
	isRefused := func(refusal wire.RecordingRefusal) bool {
		if refusal != accepted {
			session.SendProto(wire.KindDownloadReply, &wire.DownloadReply{Id: request.Id, Refusal: refusal})
		}
		return refusal != accepted
	}
	s.checkMembership(id, peer.ID, func(access entitlement, refusal wire.RecordingRefusal) {
		if isRefused(refusal) {
			return
		}
		s.loadBurst(id, request.Token, askIndexedStores, func(b *burst, refusal wire.RecordingRefusal) {
			if isRefused(refusal) {
				return
			}
			s.selectEntitled(peer, access, []*wire.BurstInfo{b.info}, func(entitled []*wire.BurstInfo, err error) {
				switch {
				case err != nil:
					isRefused(unavailable)
				case len(entitled) == 0:
					isRefused(notEntitled)
				default:
					isRefused(s.sendChunks(session, request, b))
				}
			})
		})
	})
}

func (s *Service) sendChunks(
	session *transport.Session, request *wire.DownloadRequest, b *burst,
) wire.RecordingRefusal {
	audio := b.frames.audio
	isBeyondEnd := func(index uint32) bool { return int(index)*wire.AudioChunkSize >= len(audio) }
	indexes := slices.DeleteFunc(request.ChunkIndexes, isBeyondEnd)
	indexes = indexes[:min(len(indexes), wire.MaxChunksPerRequest)]
	cost := len(indexes)
	if s.layers.Admission.IsNearCapacity(s.layers.Overlay.SelfID()) {
		cost *= nearCapacityChunkCost
	}
	if !s.chunkBudget.AllowN(time.Unix(0, int64(s.getTime())), cost) {
		s.stats.DownloadsDelayed++
		return unavailable
	}
	s.recordDownload(b, session.Peer().Name)
	reply := &wire.DownloadReply{Id: request.Id, AudioSize: uint32(len(audio)), AudioChecksum: b.frames.getChecksum()}
	if len(indexes) == 0 || indexes[0] == 0 {
		reply.Info = describeForHandset(b.info)
		session.SendProto(wire.KindDownloadReply, reply)
	}
	for _, index := range indexes {
		start := int(index) * wire.AudioChunkSize
		reply.Info, reply.ChunkIndex, reply.Chunk = nil, index, audio[start:min(start+wire.AudioChunkSize, len(audio))]
		session.SendProto(wire.KindDownloadReply, reply)
	}
	s.stats.ChunksSent += uint64(len(indexes))
	return accepted
}
