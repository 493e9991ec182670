package recording

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/network/transport"
)

const (
	copyCount = 2
	// spareCountPerSite is how many servers of each site are tried after the replicas.
	spareCountPerSite = 4
	// fullMemory is how long a server that has reported a full disk gets no further copy.
	fullMemory = 3 * time.Second
)

// storageServerTable has what the choice of the servers that keep a burst depends on.
type storageServerTable struct {
	fullUntil map[wire.ID]clock.Time
	// permanentCount is the number of servers that are not leaving, or zero if it must be counted
	// again. Failed servers count, so an outage never lowers what "stored" means.
	permanentCount  int
	hasSeveralSites bool
}

// storeState is the progress of making a burst durable.
type storeState struct {
	isStoring      bool
	isUrgent       bool
	storageServers []wire.ID
	// stored describes the version that is durable in two sites, or is nil.
	stored *wire.BurstInfo
	// uploader waits for the outcome, with the request uploadID.
	uploader          *transport.Session
	uploadID          uint64
	isUploadAdmitted  bool
	isAnnouncementDue bool
}

func isLeaving(member overlay.Member) bool {
	return member.State == overlay.StateDraining || member.State == overlay.StateLeft
}

// countRequiredCopies returns copyCount, unless the overlay has a single server.
func (s *Service) countRequiredCopies() int {
	if s.permanentCount == 0 {
		members := slices.DeleteFunc(s.layers.Overlay.Members(), isLeaving)
		s.permanentCount = len(members)
		s.hasSeveralSites = slices.ContainsFunc(members, func(member overlay.Member) bool { return member.Site != members[0].Site })
	}
	return min(max(s.permanentCount, 1), copyCount)
}

// selectStorageServers returns up to countRequiredCopies servers in distinct sites: those of preferred, then
// the group's replicas, then others. hasSkippedFull says that a full disk excluded one.
func (s *Service) selectStorageServers(id wire.ID, preferred, excluded []wire.ID) (storageServers []wire.ID, hasSkippedFull bool) {
	ring, requiredCount, firstSite := s.layers.Overlay, s.countRequiredCopies(), ""
	consider := func(server wire.ID) {
		member, isKnown := ring.GetMember(server)
		isUsable := isKnown && member.State == overlay.StateActive && ring.IsAlive(server) && !ring.IsDiskStalled(server)
		isSeparate := !slices.Contains(storageServers, server) && (len(storageServers) == 0 || !s.hasSeveralSites || member.Site != firstSite)
		isFull := s.getTime() < s.fullUntil[server]
		hasSkippedFull = hasSkippedFull || isFull
		if isUsable && isSeparate && !isFull && !slices.Contains(excluded, server) && len(storageServers) < requiredCount {
			storageServers, firstSite = append(storageServers, server), member.Site
		}
	}
	for _, server := range slices.Concat(preferred, s.listReplicas(id)) {
		consider(server)
	}
	for _, site := range ring.Sites() {
		if len(storageServers) < requiredCount {
			for _, spare := range ring.ListSuccessors(id, site, spareCountPerSite) {
				consider(spare.ID)
			}
		}
	}
	return storageServers, hasSkippedFull
}

// sendCopy passes the refusal of the storage server with the given index to done.
func (s *Service) sendCopy(storageServers []wire.ID, index int, request *wire.ArchiveCall_Copy, done func(wire.RecordingRefusal)) {
	if len(storageServers) == copyCount {
		request.Partner = storageServers[1-index].Bytes()
	}
	s.call(storageServers[index], &wire.ArchiveCall{Method: &wire.ArchiveCall_Copy_{Copy: request}}, func(result *wire.ArchiveResult) {
		if result.Refusal == diskFull {
			s.fullUntil[storageServers[index]] = s.getTime().Add(fullMemory)
		}
		done(result.Refusal)
	})
}

// placeCopies selects storage servers and runs send for each, and again with other storage servers while one refuses.
// If too few remain, it still sends to the last one.
func (s *Service) placeCopies(id wire.ID, preferred, excluded []wire.ID, send sendFunc, done func(wire.RecordingRefusal)) {
	storageServers, hasSkippedFull := s.selectStorageServers(id, preferred, excluded)
	outcome := accepted
	if len(storageServers) < s.countRequiredCopies() {
		if outcome = unavailable; hasSkippedFull {
			outcome = diskFull
		}
	}
	remainingCount, hasFailed := len(storageServers), false
	for index, storageServer := range storageServers {
		send(storageServers, index, func(refusal wire.RecordingRefusal) {
			if refusal != accepted {
				excluded, hasFailed = append(excluded, storageServer), true
			}
			switch remainingCount--; {
			case remainingCount > 0:
			case hasFailed:
				s.placeCopies(id, storageServers, excluded, send, done)
			default:
				done(outcome)
			}
		})
	}
	if len(storageServers) == 0 {
		done(outcome)
	}
}

// sendFunc gives a copy to storage servers[index]. done runs later.
type sendFunc func(storageServers []wire.ID, index int, done func(wire.RecordingRefusal))

func (b *burst) isStored() bool { return b.stored != nil && !b.info.Supersedes(b.stored) }

// store makes the present frames durable in two sites, and tells the uploader.
func (b *burst) store() {
	if b.isStoring || b.info.GetPresentFrameCount() == 0 || b.isStored() {
		return
	}
	s := b.service
	b.isStoring = true
	info, audio := proto.CloneOf(b.info), b.encodeAudio()
	// The talker's last frame may precede the end of its hold in the log.
	info.HasEnded, info.FrameLimit = true, b.getFrameLimit()
	var preferred []wire.ID
	if s.layers.Host.GetRange(s.getRangeID(b.group.id)) != nil {
		preferred = append(preferred, s.layers.Overlay.SelfID())
	}
	send := func(storageServers []wire.ID, index int, done func(wire.RecordingRefusal)) {
		b.storageServers = storageServers
		s.sendCopy(storageServers, index, &wire.ArchiveCall_Copy{Info: info, Audio: audio, IsUrgent: b.isUrgent}, done)
	}
	s.placeCopies(b.group.id, preferred, nil, send, func(refusal wire.RecordingRefusal) {
		b.isStoring, b.lastUsed = false, s.getTime()
		if refusal != accepted {
			s.stats.StoreFailures++
			b.replyToUploader(&wire.UploadReply{Refusal: refusal})
			return
		}
		s.stats.BurstsStored++
		if b.stored = info; !b.isStored() {
			b.store()
		} else {
			b.replyToUploader(&wire.UploadReply{Stored: info})
		}
	})
}

// requestImmediateCommit makes the storage servers commit without waiting for other bursts.
func (b *burst) requestImmediateCommit() {
	if b.isStoring && !b.isUrgent {
		for index := range b.storageServers {
			request := &wire.ArchiveCall_Copy{Info: proto.CloneOf(b.info), IsUrgent: true}
			b.service.sendCopy(b.storageServers, index, request, func(wire.RecordingRefusal) {})
		}
	}
	b.isUrgent = true
}

func (s *Service) serveCopy(caller wire.ID, request *wire.ArchiveCall_Copy, reply func(*wire.ArchiveResult)) {
	if request.Info.GetPresentFrameCount() == 0 || isLeaving(s.layers.Overlay.Self()) {
		reply(&wire.ArchiveResult{Refusal: unavailable})
		return
	}
	b := s.findBurst(wire.GroupID(request.Info.Group), request.Info.Token)
	if b != nil && len(request.Audio) > 0 && request.Info.Supersedes(b.info) {
		if b.mergeAudio(request.Info, request.Audio) != nil {
			reply(&wire.ArchiveResult{Refusal: unavailable})
			return
		}
	}
	write := archive.BurstWrite{Info: request.Info, Audio: request.Audio, Partner: wire.ParseID(request.Partner)}
	s.writeBurst(write, func(err error) {
		result := &wire.ArchiveResult{}
		switch {
		case errors.Is(err, archive.ErrAudioRequired):
			result.Refusal = notFound
		case errors.Is(err, archive.ErrFull):
			result.Refusal = diskFull
		case err != nil, isLeaving(s.layers.Overlay.Self()): // A drain may have passed this burst already.
			result.Refusal = unavailable
		default:
			s.notePartner(write.Partner)
			// A draining server may fail before the partner that it has named has the audio.
			if member, _ := s.layers.Overlay.GetMember(caller); isLeaving(member) {
				s.scheduleRepair(write.Partner.Bytes(), transferTimeout)
			}
		}
		reply(result)
	})
	if request.IsUrgent {
		s.writer.timer.ResetIfEarlier(s.getTime())
	}
}
