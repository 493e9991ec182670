package recording

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/network/transport"
)

const (
	// holdAllowance is added to the duration of a hold as a replica saw it. It covers frames captured
	// before the grant, and a replica that applied the grant late.
	holdAllowance = floor.LeaseDuration
	// maxLiveSpeed is how many times faster than real time a talker's live frames are still recorded.
	maxLiveSpeed = 4
	// settleDelay is how long after a hold a replica waits for the talker, before it stores what it has.
	settleDelay = 3 * time.Second
	// A frame that reaches its replica later than timelyFrameAge after its capture may reach no listener.
	timelyFrameAge = 250 * time.Millisecond
	maxGrantCount  = 8
)

// holdState is what the local replica has seen of a hold.
type holdState struct {
	// isGrantObserved says that the grant was applied at startedAt. The disk then has nothing that
	// memory lacks.
	isGrantObserved bool
	startedAt       clock.Time
	maxFrameCount   uint32
	hasTimelyFrame  bool
	// liveFrameCount is the length that the burst's last live batch stated, or zero.
	liveFrameCount uint32
	isSettling     bool
	noticedAt      clock.Time
}

func countFrames(holdDuration time.Duration) uint32 {
	return uint32((holdDuration + holdAllowance) / wire.FrameDuration)
}

// handleFloorChange follows the holds of the local replicas. A replica that is not current replays
// its log, which proves a grant but does not date it.
func (s *Service) handleFloorChange(state *wire.FloorState, isGrant, isCurrent bool) {
	g := s.useGroup(wire.ParseID(state.Group))
	if g.hold != nil && (g.hold.token != state.Token || !state.Held) {
		g.hold.endHold()
	}
	grant := s.describeGrant(state)
	if !isGrant || grant == nil {
		return
	}
	g.grants = append(g.grants[max(len(g.grants)-maxGrantCount+1, 0):], grant)
	if isCurrent {
		// After a restart, a replica may apply a grant that is long past as soon as it is current.
		currentSince := s.currentSince[s.getRangeID(g.id)]
		isNew := g.bursts[state.Token] == nil && currentSince != 0 && s.env.Scheduler.Since(currentSince) > time.Second
		s.startHold(g, s.describeUndatedHold(g.id, state.Token)).isGrantObserved = isNew
	}
}

func (s *Service) handleRangeChange(rangeID wire.RangeID) {
	if local := s.layers.Host.GetRange(rangeID); local == nil || !local.IsCurrent() {
		delete(s.currentSince, rangeID)
	} else if s.currentSince[rangeID] == 0 {
		s.currentSince[rangeID] = s.getTime()
	}
}

// describeGrant returns the latest grant of a floor with the group's present definition, or nil.
func (s *Service) describeGrant(state *wire.FloorState) *wire.BurstInfo {
	definition := s.layers.Directory.GetGroup(wire.ParseID(state.GetGroup()))
	if definition == nil || state.Grantee == nil {
		return nil
	}
	return &wire.BurstInfo{
		Group: definition.Name, Token: state.Token, Talker: state.Grantee.Handset, Priority: state.Grantee.Priority,
		GroupVersion: definition.Version, FrameLimit: countFrames(definition.MaxBurst),
		// Until describeUndatedHold adds the time, this is the retention.
		ExpiresAtMs: s.layers.Directory.ResolveRetention(definition.Retention).Milliseconds(),
	}
}

// describeUndatedHold returns a hold that the local replica proves, without its start, or nil.
func (s *Service) describeUndatedHold(id wire.ID, token uint64) (info *wire.BurstInfo) {
	state := s.layers.Controller.GetFloor(id)
	if g := s.groups[id]; g != nil {
		if index := slices.IndexFunc(g.grants, func(grant *wire.BurstInfo) bool { return grant.Token == token }); index >= 0 {
			info = proto.CloneOf(g.grants[index])
		}
	}
	if info == nil && state.GetToken() == token {
		info = s.describeGrant(state)
	}
	if info == nil {
		return nil
	}
	if info.HasEnded = state.GetToken() != token || !state.GetHeld(); info.IsRecorded() {
		info.ExpiresAtMs += s.getWallMillis()
	}
	return info
}

func (s *Service) startHold(g *group, info *wire.BurstInfo) *burst {
	b := s.useBurst(g.id, info.Token)
	info.StartedAtMs = s.getWallMillis()
	b.startedAt, b.maxFrameCount, g.hold = s.getTime(), info.FrameLimit, b
	if b.info == nil {
		b.info = info
	}
	return b
}

// getFrameLimit returns how many frames fit into the hold so far.
func (b *burst) getFrameLimit() uint32 {
	if b.group.hold == b && b.isGrantObserved {
		return min(countFrames(b.service.env.Scheduler.Since(b.startedAt)), b.maxFrameCount)
	}
	return b.info.FrameLimit
}

// isHoldOverdue reports whether the hold must have ended although the local replica does not show it.
func (b *burst) isHoldOverdue() bool {
	return b.group.hold == b && b.service.env.Scheduler.Since(b.startedAt) > time.Duration(b.maxFrameCount)*wire.FrameDuration
}

func (b *burst) endHold() {
	s := b.service
	b.info.FrameLimit, b.info.HasEnded = b.getFrameLimit(), true
	b.group.hold, b.lastUsed = nil, s.getTime()
	if b.info.PresentFrameCount > 0 && !b.hasTimelyFrame {
		s.announceBurst(b)
	}
	if b.stored != nil || b.isStoring || !b.info.IsRecorded() {
		return
	}
	b.writeHold()
	b.scheduleSettlement()
}

// writeHold stores the proof of the hold, for a talker that uploads much later.
func (b *burst) writeHold() {
	proof := proto.CloneOf(b.info)
	proof.PresentFrameCount = 0
	b.service.writeBurst(archive.BurstWrite{Info: proof}, nil)
}

func (b *burst) isCompletedByOtherServer() bool { return b.info.IsComplete() && !b.isUploadAdmitted }

// scheduleSettlement stores the frames later, unless the talker completes the burst at some server.
func (b *burst) scheduleSettlement() {
	if b.isSettling || b.info.PresentFrameCount == 0 || b.isCompletedByOtherServer() {
		return
	}
	b.isSettling = true
	b.service.env.Scheduler.AfterFunc(settleDelay, func() {
		if b.isCompletedByOtherServer() {
			b.isSettling = false
			return
		}
		b.gather(func(wire.RecordingRefusal) {
			if b.isSettling = false; b.wasCompleteElsewhere {
				return
			}
			// A talker of the first release, or one destroyed after its release, uploads nothing.
			b.info.IsFinal = b.info.IsFinal || b.liveFrameCount == b.info.FrameCount
			b.answerPollers()
			b.store()
		})
	})
}

// HandleTalk implements forwarder.Observer.
func (s *Service) HandleTalk(batch *wire.FrameBatch) {
	b := s.findBurst(batch.Group, batch.Token)
	if b == nil || b.info == nil {
		info := s.describeUndatedHold(batch.Group, batch.Token)
		if info == nil || info.HasEnded {
			return
		}
		b = s.startHold(s.useGroup(batch.Group), info)
		b.info.StartedAtMs -= (time.Duration(min(batch.FirstSequence, info.FrameLimit)) * wire.FrameDuration).Milliseconds()
	}
	if batch.EndSequence() > maxLiveSpeed*b.getFrameLimit() {
		return
	}
	for index, frame := range batch.Frames {
		b.addFrame(batch.FirstSequence+uint32(index), frame.Payload)
		b.hasTimelyFrame = b.hasTimelyFrame || s.env.Scheduler.Since(frame.Capture) < timelyFrameAge
	}
	if batch.Flags&wire.BatchEndsBurst != 0 {
		b.liveFrameCount = batch.EndSequence()
	}
	if b.group.hold != b {
		b.scheduleSettlement()
	}
}

// HandleEndedToken implements forwarder.Observer.
func (s *Service) HandleEndedToken(id wire.ID, token *uint64) {
	if token == nil {
		return
	}
	if g := s.useGroup(id); g.endedToken == nil || *token > *g.endedToken {
		g.endedToken = token
	}
}

// GetEndedToken implements forwarder.Observer.
func (s *Service) GetEndedToken(id wire.ID) *uint64 {
	if s.hasCurrentReplica(id) {
		state := s.layers.Controller.GetFloor(id)
		if state.GetHeld() {
			return new(state.Token - 1)
		}
		return new(state.GetToken())
	}
	if g := s.groups[id]; g != nil {
		return g.endedToken
	}
	return nil
}

func (s *Service) hasCurrentReplica(id wire.ID) bool {
	local := s.layers.Host.GetRange(s.getRangeID(id))
	return local != nil && local.IsCurrent()
}

// announceBurst tells the listeners of a burst that they may not know of, or may have stopped polling.
func (s *Service) announceBurst(b *burst) {
	for _, server := range s.listReplicas(b.group.id) {
		s.layers.Overlay.SendProto(server, wire.KindBurstNotice, &wire.BurstNotice{Group: b.group.id.Bytes(), Token: b.token})
	}
}

// handleNotice passes a notice down the group's tree. Servers can subscribe to each other, so each
// passes it on only once per noticeInterval.
func (s *Service) handleNotice(_ *transport.Session, notice *wire.BurstNotice) {
	const noticeInterval = time.Second
	b := s.useBurst(wire.ParseID(notice.Group), notice.Token)
	if b.noticedAt == 0 || s.env.Scheduler.Since(b.noticedAt) > noticeInterval {
		b.noticedAt = s.getTime()
		s.layers.Forwarder.SendToSubscribers(b.group.id, wire.KindBurstNotice, notice)
	}
}

// HandleParentReply implements forwarder.Observer.
func (s *Service) HandleParentReply(id wire.ID, reply *wire.SubscribeReply) {
	s.HandleEndedToken(id, reply.EndedToken)
}

// CompleteReply implements forwarder.Observer.
func (s *Service) CompleteReply(id wire.ID, reply *wire.SubscribeReply) {
	reply.EndedToken = s.GetEndedToken(id)
}
