package ingest

import (
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/replication"
)

// phase is what a server still owes a burst.
//
//	grant -> phaseHeld -> end of hold -> phaseSettling -> upload or timeout -> phaseStoring -> phaseSettled
//
// An upload can overtake the end of its hold in the log, or arrive days later, so it leads from any phase
// to phaseStoring. A replica without frames goes from phaseHeld to phaseSettled.
type phase uint8

const (
	// phaseSettled owes nothing. The burst is in memory only as a cache.
	phaseSettled phase = iota
	// phaseHeld collects the live frames.
	phaseHeld
	// phaseSettling waits wire.SettleDelay for the talker's upload.
	phaseSettling
	// phaseStoring waits for the commits of two servers.
	phaseStoring
)

const (
	// maxLiveSpeed is how many times BurstInfo.FrameLimit a talker's live frames are still recorded.
	maxLiveSpeed = 4
	// A frame that reaches its replica later than timelyFrameAge after its capture may reach no listener.
	timelyFrameAge = 250 * time.Millisecond
	// maxReplicaLag bounds how much later than the others a current replica applies a command.
	maxReplicaLag = time.Second
	// Listeners query a burst once more wire.SettleDelay after its hold, which outlasts each timely frame. So they
	// find a version that follows such a frame within awaitedDuration. A later one is an amendment.
	awaitedDuration = wire.SettleDelay - maxReplicaLag
	// awaitedLifetime is how long BurstInfo.IsAwaited stays true.
	awaitedLifetime = time.Second
	// After each refusal, the duration of phaseSettling doubles, up to maxRetryExponent times.
	maxRetryExponent = 3
)

type lifeCycle struct {
	phase phase
	// grantedAt and endedAt are when the local replica showed the hold and its end, or zero.
	grantedAt, endedAt clock.Time
	// isGrantObserved says that a current replica applied the grant, and nothing had named the burst before.
	isGrantObserved bool
	// awaitedUntil follows from the timely frames of this server, or from another's BurstInfo.IsAwaited.
	awaitedUntil clock.Time
	// liveFrameCount is the length that the burst's last live batch stated, or zero.
	liveFrameCount uint32
	settleTimer    *clock.Timer
	// mayBeOnlyCopy says that no other server is known to store the burst, even if it is complete.
	mayBeOnlyCopy bool
	// retryCount counts the refused attempts to store the burst without its talker.
	retryCount int
	// handoverThreshold is the number of present frames above which HandOverFrames sends the burst.
	handoverThreshold uint32
	// silenceCopyThreshold is the same for watchTalker, whose timer runs while isTalkerWatched is set.
	silenceCopyThreshold uint32
	isTalkerWatched      bool

	// uploader waits for the outcome, with the request uploadID.
	uploader         *transport.Session
	uploadID         uint64
	isUploadAdmitted bool
	isUrgent         bool
	storageServers   [replication.CopyCount]wire.ID
	// stored describes the version that is durable in two sites, or is nil.
	stored *wire.BurstInfo
}

// handleHoldEvent follows the holds of the local replicas. One that is not current replays old holds.
func (s *Service) handleHoldEvent(state *wire.FloorState, event controller.HoldEvent, isCurrent bool) {
	id := wire.ParseID(state.Group)
	if held := s.holds[id]; held != nil && held.token == state.Token {
		held.endHold(event)
	} else if held != nil {
		held.endHold(controller.HoldReleased)
	}
	if event != controller.HoldGranted || !isCurrent {
		return
	}
	// After a restart, a replica may apply a grant that is long past as soon as it is current.
	currentSince := s.currentSince[id.Range(s.Overlay.RangeCount())]
	hasCaughtUp := currentSince != 0 && s.env.Scheduler.Since(currentSince) > maxReplicaLag
	isNew := s.findBurst(id, state.Token) == nil
	if b := s.startHold(state); b != nil {
		b.isGrantObserved = isNew && hasCaughtUp
	}
}

func (s *Service) handleRangeChange(rangeID wire.RangeID) {
	if local := s.Host.GetRange(rangeID); local == nil || !local.IsCurrent() {
		delete(s.currentSince, rangeID)
	} else if s.currentSince[rangeID] == 0 {
		s.currentSince[rangeID] = s.getTime()
	}
}

// getDefinition returns the definition of the floor's latest burst, or nil. Callers must not modify it.
func getDefinition(state *wire.FloorState) *wire.BurstInfo {
	if state.GetBurst().GetToken() != state.GetToken() {
		return nil
	}
	return state.GetBurst()
}

// startHold enters phaseHeld for the hold of state. It returns nil if the grant defines no burst.
func (s *Service) startHold(state *wire.FloorState) *Burst {
	id, definition := wire.ParseID(state.Group), getDefinition(state)
	if definition == nil {
		return nil
	}
	b := s.useBurst(id, state.Token)
	if previous := s.holds[id]; previous != nil {
		previous.endHold(controller.HoldReleased)
	}
	b.mergeInfo(definition)
	s.holds[id], b.grantedAt = b, s.getTime()
	if b.phase != phaseStoring {
		b.phase = phaseHeld
	}
	return b
}

// HandleTalk implements forwarder.Observer.
func (s *Service) HandleTalk(batch *wire.FrameBatch) {
	b := s.holds[batch.Group]
	if b == nil || b.token != batch.Token {
		b = s.findBurst(batch.Group, batch.Token)
	}
	if (b == nil || b.grantedAt == 0) && s.Controller.GetFloor(batch.Group).GetHeld() {
		b = s.startHold(s.Controller.GetFloor(batch.Group))
	}
	if b == nil || b.info == nil || b.archived != nil && batch.EndSequence() <= b.archived.FrameCount ||
		batch.EndSequence() > maxLiveSpeed*b.info.FrameLimit {
		return
	}
	s.payloads = s.payloads[:0]
	isTimely := false
	for _, frame := range batch.Frames {
		s.payloads = append(s.payloads, frame.Payload)
		isTimely = isTimely || s.env.Scheduler.Since(frame.Capture) < timelyFrameAge
	}
	if isTimely {
		b.awaitedUntil, b.info.LiveUntilMs = s.getTime().Add(awaitedDuration), s.getWallMillis()
		if batch.FirstSequence == 0 && b.info.FrameCount == 0 {
			b.recordFirstFrameVersion()
		}
	}
	b.addFrames(batch.FirstSequence, s.payloads)
	if batch.Flags&wire.BatchEndsBurst != 0 {
		b.liveFrameCount = batch.EndSequence()
	}
	b.watchTalker()
	b.awaitUpload()
}

func (b *Burst) recordFirstFrameVersion() {
	group := b.service.Directory.GetGroup(b.group.id)
	if group != nil && group.HadVersion(b.info.GroupVersion) && group.Version > b.info.GroupVersion {
		b.info.FirstFrameVersion = group.Version
	}
}

func (b *Burst) isHeld() bool { return b.service.holds[b.group.id] == b }

// isHoldOverdue reports whether the hold must have ended, although the local replica has applied no such command.
func (b *Burst) isHoldOverdue() bool {
	if !b.isHeld() {
		return false
	}
	s := b.service
	state := s.Controller.GetFloor(b.group.id)
	return state.GetToken() != b.token || !state.GetHeld() ||
		s.env.Scheduler.Since(b.grantedAt) > time.Duration(b.info.FrameLimit)*wire.FrameDuration
}

func (b *Burst) endHold(event controller.HoldEvent) {
	s := b.service
	delete(s.holds, b.group.id)
	b.endedAt, b.lastUsed, b.info.HasEnded = s.getTime(), s.getTime(), true
	if b.phase == phaseHeld {
		b.phase = phaseSettled
	}
	switch {
	case event == controller.HoldUnused && b.info.FrameCount == 0:
		b.info.IsFinal = true
		b.notifyWatchers()
	case event == controller.HoldExpired && s.Locations.GetLocalRange(b.group.id).IsLeader():
		// It is stored even without frames, for a talker that returns without its ticket.
		b.startSettling()
	case b.archived != nil && !b.needsStoring(): // The upload has overtaken the release.
		b.dropUnrequestedFrames()
	default:
		b.awaitUpload()
	}
}

// awaitUpload enters phaseSettling if this server may have the only copy of a frame.
func (b *Burst) awaitUpload() {
	if b.info.PresentFrameCount > 0 {
		b.startSettling()
	}
}

func (b *Burst) startSettling() {
	if b.phase == phaseSettled && b.needsStoring() {
		delay := wire.SettleDelay << min(b.retryCount, maxRetryExponent)
		b.phase, b.settleTimer = phaseSettling, b.service.env.Scheduler.AfterFunc(delay, b.settle)
	}
}

func (b *Burst) isStored() bool { return b.stored != nil && !b.info.Supersedes(b.stored) }

// needsStoring is false if the talker has completed the burst at another server, which then stores it.
func (b *Burst) needsStoring() bool {
	return b.info.IsRecorded() && !b.isStored() && (b.isUploadAdmitted || b.mayBeOnlyCopy || !b.info.IsComplete())
}

// settle runs when the talker has not uploaded the burst here in time. Unless it has done so at another server,
// this one stores the frames of all servers.
func (b *Burst) settle() {
	if b.retryCount == 0 {
		b.gatherAndStore()
		return
	}
	b.confirmExpiry(func(refusal wire.RecordingRefusal) {
		switch {
		case b.phase != phaseSettling:
		case refusal == accepted && b.service.Store.HasExpired(b.info):
			b.phase = phaseSettled
		default:
			b.gatherAndStore()
		}
	})
}

func (b *Burst) gatherAndStore() {
	b.service.ListBursts(NewBurstKey(b.group.id, b.token, replication.AskIndexedStores), func(l *Listing) {
		switch {
		case b.phase != phaseSettling:
		case len(l.Bursts) > 0 && l.Bursts[0].IsComplete() && l.Bursts[0].FrameCount >= b.info.FrameCount &&
			!b.info.IsComplete():
			b.phase = phaseSettled
			b.dropUnrequestedFrames()
		default:
			b.gather(replication.AskIndexedStores, func(wire.RecordingRefusal) { b.storeGathered() })
		}
	})
}

func (b *Burst) storeGathered() {
	if b.phase != phaseSettling {
		return
	}
	if b.phase = phaseSettled; b.needsStoring() {
		b.info.IsFinal = b.info.IsFinal || b.liveFrameCount > 0 && b.liveFrameCount == b.info.FrameCount
		b.store()
	}
}

// mayHaveSettled reports whether, by the local replica, listeners may have stopped waiting for a further version.
func (b *Burst) mayHaveSettled() bool {
	s := b.service
	return b.isGrantObserved &&
		(!s.Locations.HasCurrentReplica(b.group.id) ||
			b.endedAt != 0 && s.env.Scheduler.Since(b.endedAt) > awaitedDuration)
}

// store enters phaseStoring: it makes the present version durable in two sites, and tells the uploader.
func (b *Burst) store() {
	s := b.service
	isAmendment := b.info.PresentFrameCount > 0 && s.getTime() >= b.awaitedUntil
	b.announce(isAmendment)
	if b.phase == phaseStoring {
		return
	}
	if b.phase = phaseStoring; b.settleTimer != nil {
		b.settleTimer.Stop()
	}
	b.applyRaisedRetention()
	info, audio := proto.CloneOf(b.info), b.frames.acquireAudio()
	info.HasEnded = true
	copies := replication.Placement{Group: b.group.id, Policy: replication.PlaceNewBurst}
	if s.Locations.GetLocalRange(b.group.id) != nil {
		copies.Preferred = []wire.ID{s.Overlay.SelfID()}
	}
	sentCount := 0
	copies.Send = func(server, partner wire.ID, done func(wire.RecordingRefusal)) {
		b.storageServers = [replication.CopyCount]wire.ID{server, partner}
		sentCount++
		s.Store.SendCopy(server, &wire.ArchiveCall_Copy{
			Info: info, Audio: audio, Partner: partner.Bytes(), IsUrgent: b.isUrgent, IsAmendment: isAmendment,
		}, done)
	}
	s.Store.PlaceCopies(copies, func(storedCount int, refusal wire.RecordingRefusal) {
		if storedCount == sentCount { // A stalled write still reads its audio.
			b.frames.releaseAudio(audio)
		}
		b.finishStoring(info, refusal)
	})
}

func (b *Burst) finishStoring(info *wire.BurstInfo, refusal wire.RecordingRefusal) {
	s := b.service
	if b.phase, b.lastUsed = phaseSettled, s.getTime(); b.isHeld() {
		b.phase = phaseHeld
	}
	if refusal != accepted {
		s.stats.StoreFailures++
		b.replyToUploader(&wire.UploadReply{Refusal: refusal})
		b.retryStoring()
		return
	}
	s.stats.BurstsStored++
	if b.stored = info; b.isStored() {
		if b.replyToUploader(&wire.UploadReply{Stored: info}); b.archived != nil {
			b.dropUnrequestedFrames()
		}
	} else if b.uploader != nil {
		b.store()
	} else {
		b.awaitUpload()
	}
}

// retryStoring keeps a refused burst whose talker will not offer it again. It leaves half of the memory to other
// bursts.
func (b *Burst) retryStoring() {
	s := b.service
	hasCapacity := s.stats.MemoryBytes < maxMemoryBytes/2 && s.burstCount < maxBurstCount/2
	if !b.isUploadAdmitted && hasCapacity {
		b.mayBeOnlyCopy = true
		b.awaitUpload()
		b.retryCount++
	}
}
