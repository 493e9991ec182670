package ingest

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

const (
	maxHandoverCalls = 8
	// A burst is handed over again only after minRepeatedHandoverFrames further frames, so that a talker cannot delay a
	// stop forever.
	minRepeatedHandoverFrames = 25
	// The local store gets the frames that no replica has accepted within remoteHandoverPeriod, before a stop times
	// out.
	remoteHandoverPeriod = 3 * time.Second
	// A talker is silent after maxIdleCheckCount checks without a new frame. One check may follow a stall of this server.
	silenceCheckInterval = 400 * time.Millisecond
	maxIdleCheckCount    = 2
)

// HandOverFrames reports whether this server can exit without losing unstored frames, whose talker may have crashed.
// Otherwise it passes them to other replicas. The caller polls it.
func (s *Service) HandOverFrames() (isFinished bool) {
	if s.isHandingOver {
		return false
	}
	var pending []*Burst
	for _, g := range s.groups {
		for _, b := range g.bursts {
			if b.phase != phaseSettled && b.info.PresentFrameCount > b.handoverThreshold && b.archived == nil &&
				b.needsStoring() {
				pending = append(pending, b)
			}
		}
	}
	s.isHandingOver = true
	deadline := s.getTime().Add(remoteHandoverPeriod)
	handOverBurst := func(b *Burst, finish func()) { b.handOverFrames(deadline, finish) }
	rpc.VisitWithLimit(maxHandoverCalls, sortByLastUse(pending), handOverBurst, func() { s.isHandingOver = false })
	return !s.isHandingOver
}

func (b *Burst) handOverFrames(deadline clock.Time, finish func()) {
	s := b.service
	b.handoverThreshold = b.info.PresentFrameCount + minRepeatedHandoverFrames
	if b.phase == phaseSettled {
		finish()
		return
	}
	frames, isResolved := &wire.ArchiveCall_Copy{Info: proto.CloneOf(b.info), Audio: b.frames.acquireAudio()}, false
	resolveHandover := func(isAccepted bool) {
		if isResolved {
			return
		}
		if isResolved = true; isAccepted {
			finish()
			return
		}
		// The local store's repair makes the second copy.
		local := &wire.ArchiveCall_Copy{Info: proto.CloneOf(frames.Info), Audio: frames.Audio, IsUrgent: true}
		local.Info.HasEnded = true
		s.Store.SendCopy(s.Overlay.SelfID(), local, func(wire.RecordingRefusal) { finish() })
	}
	s.env.Scheduler.AfterFunc(max(deadline.Sub(s.getTime()), 0), func() { resolveHandover(false) })
	s.sendFrames(frames, b.listHandoverReplicas(), deadline, resolveHandover)
}

func (b *Burst) listHandoverReplicas() []wire.ID {
	s := b.service
	return slices.DeleteFunc(s.Locations.ListReplicas(b.group.id), func(server wire.ID) bool {
		return server == s.Overlay.SelfID() || !s.Store.IsAvailable(server)
	})
}

// watchTalker copies the frames of a hold to another replica when their talker falls silent. It may have crashed, and
// this server would have their only copy until the lease has expired and the burst has settled.
func (b *Burst) watchTalker() {
	if b.isTalkerWatched {
		return
	}
	s, frameCount, idleCount := b.service, b.info.PresentFrameCount, 0
	var timer *clock.Timer
	b.isTalkerWatched, timer = true, s.env.Scheduler.AfterFunc(silenceCheckInterval, func() {
		if idleCount++; frameCount != b.info.PresentFrameCount {
			frameCount, idleCount = b.info.PresentFrameCount, 0
		}
		if b.isHeld() && idleCount < maxIdleCheckCount {
			timer.ResetAfter(silenceCheckInterval)
			return
		}
		b.isTalkerWatched = false
		if b.isHeld() && b.liveFrameCount == 0 && frameCount > b.silenceCopyThreshold && b.needsStoring() {
			b.silenceCopyThreshold = frameCount + minRepeatedHandoverFrames
			frames := &wire.ArchiveCall_Copy{Info: proto.CloneOf(b.info), Audio: slices.Clone(b.frames.audio)}
			s.sendFrames(frames, b.listHandoverReplicas(), s.getTime().Add(remoteHandoverPeriod), func(bool) {})
		}
	})
}

// sendFrames tries one of replicas after the other, and starts no call after deadline.
func (s *Service) sendFrames(
	frames *wire.ArchiveCall_Copy, replicas []wire.ID, deadline clock.Time, done func(isAccepted bool),
) {
	if len(replicas) == 0 || s.getTime() >= deadline {
		done(false)
		return
	}
	s.Store.Call(replicas[0], &wire.ArchiveCall{Method: &wire.ArchiveCall_Handover{Handover: frames}},
		func(result *wire.ArchiveResult) {
			if result.Refusal == accepted {
				done(true)
			} else {
				s.sendFrames(frames, replicas[1:], deadline, done)
			}
		})
}

// acceptFrames takes over the duty to store frames, unless their talker completes the burst.
func (s *Service) acceptFrames(frames *wire.ArchiveCall_Copy) wire.RecordingRefusal {
	if !frames.Info.IsRecorded() || !s.Store.IsAvailable(s.Overlay.SelfID()) || s.isMemoryExhausted() {
		return unavailable
	}
	id := wire.GroupID(frames.Info.Group)
	b := s.useBurst(id, frames.Info.Token)
	if state := s.Controller.GetFloor(id); b.grantedAt == 0 && state.GetHeld() && state.GetToken() == b.token {
		s.startHold(state)
	}
	if b.mergeAudio(frames.Info, frames.Audio) != nil {
		return unavailable
	}
	b.mayBeOnlyCopy = b.mayBeOnlyCopy || frames.Info.IsComplete()
	b.awaitUpload()
	return accepted
}
