package recording

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// Downloads take at most maxChunksPerSecond datagrams of a server, about 5% of a core, and delay a
	// live frame by at most maxChunkBurst of them.
	maxChunksPerSecond = 5000
	maxChunkBurst      = 256
	// maxListSize keeps a ListReply within one datagram, in bytes.
	maxListSize    = transport.MaxUnfragmentedSize - 64
	maxPollerCount = 256
	// A server near its limit spends nearCapacityChunkCost times as much of its budget on each chunk.
	nearCapacityChunkCost = 8
)

func (s *Service) handleListRequest(session *transport.Session, request *wire.ListRequest) {
	id, peer, reply := wire.ParseID(request.Group), session.Peer(), &wire.ListReply{Id: request.Id}
	send := func(refusal wire.RecordingRefusal) {
		reply.Refusal = refusal
		session.SendProto(wire.KindListReply, reply)
	}
	s.checkMembership(id, peer.ID, func(memberVersion uint64, refusal wire.RecordingRefusal) {
		if refusal != accepted {
			send(refusal)
			return
		}
		s.lookUp(lookupKey{group: id, afterToken: request.AfterToken, lastToken: request.LastToken}, func(l *lookup) {
			recent := s.selectRecent(l.bursts, request.MaxAgeMs)
			s.selectEntitled(peer, memberVersion, recent, func(bursts []*wire.BurstInfo, err error) {
				if err != nil {
					send(unavailable)
					return
				}
				// The filters remove the oldest bursts, so a shortened page is the last.
				if len(bursts) == lookupLimit {
					reply.NextToken = bursts[lookupLimit-1].Token - 1
				}
				reply.IsPartial = l.isPartial && len(bursts) == len(l.bursts)
				fillListReply(reply, bursts)
				send(accepted)
				if len(bursts) == 1 {
					s.followListReply(session, request, bursts[0])
				}
			})
		})
	})
}

// followListReply saves a listener round trips: it sends the audio of a complete burst at once, and
// repeats the reply when an incomplete one completes here.
func (s *Service) followListReply(session *transport.Session, request *wire.ListRequest, info *wire.BurstInfo) {
	if b := s.findBurst(wire.ParseID(request.Group), info.Token); b != nil && !info.IsComplete() {
		b.addPoller(session, request)
	} else if request.Prefetch != nil && info.IsComplete() && info.FrameCount > request.PlayedFrameCount {
		s.handleDownloadRequest(session, request.Prefetch)
	}
}

// poller is a listener that waits for a burst to be complete.
type poller struct {
	session *transport.Session
	request *wire.ListRequest
}

func (b *burst) addPoller(session *transport.Session, request *wire.ListRequest) {
	index := slices.IndexFunc(b.pollers, func(earlier poller) bool { return earlier.session == session })
	if index >= 0 {
		request.Prefetch = cmp.Or(request.Prefetch, b.pollers[index].request.Prefetch)
		b.pollers[index].request = request
	} else if len(b.pollers) < maxPollerCount {
		b.pollers = append(b.pollers, poller{session, request})
	}
}

// answerPollers saves the listeners of a burst that has just become complete their next poll.
func (b *burst) answerPollers() {
	if !b.info.IsComplete() {
		return
	}
	pollers := b.pollers
	b.pollers = nil
	for _, waiting := range pollers {
		b.service.handleListRequest(waiting.session, waiting.request)
	}
}

func (s *Service) selectRecent(bursts []*wire.BurstInfo, maxAgeMillis uint32) []*wire.BurstInfo {
	return slices.DeleteFunc(slices.Clone(bursts), func(info *wire.BurstInfo) bool {
		return maxAgeMillis != 0 && s.getWallMillis()-getEndMillis(info, info.FrameCount) > int64(maxAgeMillis)
	})
}

func fillListReply(reply *wire.ListReply, bursts []*wire.BurstInfo) {
	size := 0
	for _, info := range bursts {
		listed := describeForHandset(info)
		if size += proto.Size(listed) + maxEncodedPrefix + 1; size > maxListSize {
			reply.NextToken = info.Token
			return
		}
		reply.Bursts = append(reply.Bursts, listed)
	}
}

// describeForHandset omits what a handset knows or does not need.
func describeForHandset(info *wire.BurstInfo) *wire.BurstInfo {
	reduced := proto.CloneOf(info)
	reduced.Group, reduced.GroupVersion, reduced.FrameLimit = "", 0, 0
	return reduced
}

// load passes the burst to done with every frame that exists, unless its hold is in progress.
func (s *Service) load(id wire.ID, token uint64, done func(*burst, wire.RecordingRefusal)) {
	if token == 0 {
		done(nil, notFound)
		return
	}
	if s.burstCount >= maxBurstCount || s.stats.MemoryBytes > maxMemoryBytes {
		done(nil, unavailable)
		return
	}
	b := s.useBurst(id, token)
	b.gather(func(refusal wire.RecordingRefusal) {
		switch {
		case refusal != accepted:
		case !b.info.IsRecorded() || s.hasExpired(b.info):
			refusal = notFound
		case !b.info.HasEnded && !b.info.IsFinal:
			refusal = unavailable
		case b.info.PresentFrameCount == 0 && b.hasSilentSource:
			refusal = unavailable
		case b.info.PresentFrameCount == 0:
			refusal = notFound
		}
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
	s.checkMembership(id, peer.ID, func(memberVersion uint64, refusal wire.RecordingRefusal) {
		if isRefused(refusal) {
			return
		}
		s.load(id, request.Token, func(b *burst, refusal wire.RecordingRefusal) {
			if isRefused(refusal) {
				return
			}
			s.selectEntitled(peer, memberVersion, []*wire.BurstInfo{b.info}, func(entitled []*wire.BurstInfo, err error) {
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

func (s *Service) sendChunks(session *transport.Session, request *wire.DownloadRequest, b *burst) wire.RecordingRefusal {
	audio := b.encodeAudio()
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
	reply := &wire.DownloadReply{Id: request.Id, AudioSize: uint32(len(audio)), AudioChecksum: b.checksum}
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
