package query

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/replication"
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
	if !request.IncludesEarlierMemberships {
		s.Access.Invalidate(id, peer.ID) // It may precede the present membership.
	}
	s.Access.CheckMembership(id, peer.ID, func(access directory.Entitlement, refusal wire.RecordingRefusal) {
		if refusal == notEntitled && s.Access.MayRestoreGroup(id, cmp.Or(request.AfterToken, request.LastToken)) {
			reply.IsPartial, reply.OlderToken = true, new(uint64(0))
			send(accepted)
			return
		} else if refusal != accepted {
			send(refusal)
			return
		}
		key := ingest.NewRangeKey(id, request.AfterToken, request.LastToken)
		s.Bursts.ListBursts(key, func(l *ingest.Listing) {
			access := s.selectMemberships(access, l.Bursts, request)
			recent := s.selectRecent(l.Bursts, request.MaxAgeMs)
			s.Access.SelectEntitled(peer, access, recent, func(bursts []*wire.BurstInfo, err error) {
				if err != nil {
					send(unavailable)
					return
				}
				// A page is the last if a filter has removed its oldest burst, and so every earlier one.
				mayContinue := len(bursts) == len(l.Bursts) ||
					len(recent) == len(l.Bursts) && hasEarlierAccess(access, l.Bursts)
				if mayContinue && len(l.Bursts) == ingest.ListingLimit {
					reply.NextToken = l.Bursts[ingest.ListingLimit-1].Token - 1
				}
				reply.IsPartial = l.IsPartial && mayContinue
				if fillListReply(reply, bursts); request.MinAgeMs != 0 {
					reply.OlderToken = new(s.findOlderToken(bursts, request.MinAgeMs))
				}
				if request.AfterToken == 0 && request.MaxAgeMs == 0 && request.MinAgeMs == 0 {
					reply.LostBeforeMs = s.findLossInHistory(id, access, reply)
				}
				send(accepted)
				if len(bursts) == 1 && request.MinAgeMs == 0 {
					s.followListReply(session, request, bursts[0])
				}
			})
		})
	})
}

// findLossInHistory returns ListReply.lost_before_ms for a page of the group's history.
func (s *Service) findLossInHistory(id wire.ID, access directory.Entitlement, page *wire.ListReply) int64 {
	lossTime, periodStart := s.Store.FindLossTime(), time.UnixMicro(int64(access.GetFirstVersion()))
	if count := len(page.Bursts); page.NextToken != 0 && count > 0 {
		periodStart = time.UnixMilli(page.Bursts[count-1].StartedAtMs)
	}
	if !periodStart.Before(lossTime) || s.Overlay.GetRingTime().Sub(lossTime) > s.Access.GetLongestRetention(id) {
		return 0
	}
	return lossTime.UnixMilli()
}

// selectMemberships returns the suffix of access that request asks for.
func (s *Service) selectMemberships(
	access directory.Entitlement, bursts []*wire.BurstInfo, request *wire.ListRequest,
) directory.Entitlement {
	isUnseen := func(info *wire.BurstInfo) bool {
		ageMillis := s.measureAge(info) // It is negative after a wrong wall clock.
		return access[:1].Contains(info.GetAudienceVersion()) && max(ageMillis, -ageMillis) < int64(request.UnassignedAgeMs)
	}
	for !request.IncludesEarlierMemberships && len(access) > 1 && !slices.ContainsFunc(bursts, isUnseen) {
		access = access[1:]
	}
	return access
}

// hasEarlierAccess reports whether access covers a version of the group at or before the oldest of bursts.
func hasEarlierAccess(access directory.Entitlement, bursts []*wire.BurstInfo) bool {
	return access.GetFirstVersion() <= bursts[len(bursts)-1].GetAudienceVersion()
}

// followListReply saves a listener round trips: it sends the audio of a complete burst at once, and
// repeats the reply when an incomplete one completes here.
func (s *Service) followListReply(session *transport.Session, request *wire.ListRequest, info *wire.BurstInfo) {
	if !info.IsComplete() {
		s.Bursts.WatchBurst(info.Token, session, request)
	} else if request.Prefetch != nil && info.FrameCount > request.PlayedFrameCount {
		s.handleDownloadRequest(session, request.Prefetch)
	}
}

// selectRecent omits the bursts that ended more than maxAgeMillis ago, unless that is zero. bursts is in
// descending order of token. A burst that follows a recent one is recent, even if a wrong wall clock has dated it.
func (s *Service) selectRecent(bursts []*wire.BurstInfo, maxAgeMillis uint32) (recent []*wire.BurstInfo) {
	followsRecent, limit := maxAgeMillis == 0, int64(maxAgeMillis)
	for _, info := range slices.Backward(bursts) {
		ageMillis := s.measureAge(info) - (info.GetEndMillis() - info.StartedAtMs)
		if followsRecent || ageMillis <= limit {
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
	return s.Overlay.MeasureAge(time.UnixMilli(info.StartedAtMs)).Milliseconds()
}

// findOlderToken returns the first of bursts that began at least minAgeMillis ago, or zero. BurstInfo.AgeMs is only a lower
// bound, which restarts with the replica, so the date counts too.
func (s *Service) findOlderToken(bursts []*wire.BurstInfo, minAgeMillis uint32) uint64 {
	for _, info := range bursts {
		datedAge := s.Overlay.MeasureLeastAge(time.UnixMilli(info.StartedAtMs)).Milliseconds()
		if info.StartedAtMs != 0 && max(s.measureAge(info), datedAge) >= int64(minAgeMillis) {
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
	reduced.FirstFrameVersion, reduced.LiveUntilMs, reduced.LacksLiveAudio = 0, 0, reduced.LiveUntilMs == 0
	reduced.HolderVersions = nil
	return reduced
}

func (s *Service) handleDownloadRequest(session *transport.Session, request *wire.DownloadRequest) {
	id, peer := wire.ParseID(request.Group), session.Peer()
	isRefused := func(refusal wire.RecordingRefusal) bool {
		if refusal != accepted {
			session.SendProto(wire.KindDownloadReply, &wire.DownloadReply{Id: request.Id, Refusal: refusal})
		}
		return refusal != accepted
	}
	s.Access.CheckMembership(id, peer.ID, func(access directory.Entitlement, refusal wire.RecordingRefusal) {
		if isRefused(refusal) {
			return
		}
		s.Bursts.LoadBurst(id, request.Token, replication.AskIndexedStores,
			func(b *ingest.Burst, refusal wire.RecordingRefusal) {
				if isRefused(refusal) {
					return
				}
				s.Access.SelectEntitled(peer, access, []*wire.BurstInfo{b.GetInfo()},
					func(entitled []*wire.BurstInfo, err error) {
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
	session *transport.Session, request *wire.DownloadRequest, b *ingest.Burst,
) wire.RecordingRefusal {
	audio := b.GetAudio()
	isBeyondEnd := func(index uint32) bool { return int(index)*wire.AudioChunkSize >= len(audio) }
	indexes := slices.DeleteFunc(request.ChunkIndexes, isBeyondEnd)
	indexes = indexes[:min(len(indexes), wire.MaxChunksPerRequest)]
	cost := len(indexes)
	if s.Admission.IsNearCapacity(s.Overlay.SelfID()) {
		cost *= nearCapacityChunkCost
	}
	if !s.chunkBudget.AllowN(time.Unix(0, int64(s.env.Scheduler.Now())), cost) {
		s.stats.DownloadsDelayed++
		return unavailable
	}
	s.recordDownload(b, session.Peer().Name)
	reply := &wire.DownloadReply{Id: request.Id, AudioSize: uint32(len(audio)), AudioChecksum: b.GetChecksum()}
	if len(indexes) == 0 || indexes[0] == 0 {
		reply.Info = describeForHandset(b.GetInfo())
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
