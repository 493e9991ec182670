package recording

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
	// A burst is handed over again only after minRepeatedHandoverFrames further frames, so that a talker cannot delay a stop forever.
	minRepeatedHandoverFrames = 25
	// No call to a replica starts after remoteHandoverPeriod, so that the local store is tried before a stop's timeout.
	remoteHandoverPeriod = 2 * time.Second
)

// HandOverFrames reports whether this server can exit without losing unstored frames, whose talker may have crashed.
// Otherwise it passes them to other replicas. The caller polls it.
func (s *Service) HandOverFrames() (isFinished bool) {
	if s.isHandingOver {
		return false
	}
	var pending []*burst
	for _, g := range s.groups {
		for _, b := range g.bursts {
			if b.phase != phaseSettled && b.info.PresentFrameCount > b.handoverThreshold && b.archived == nil && b.needsStoring() {
				pending = append(pending, b)
			}
		}
	}
	s.isHandingOver = true
	deadline := s.getTime().Add(remoteHandoverPeriod)
	handOverBurst := func(b *burst, finish func()) { b.handOverFrames(deadline, finish) }
	rpc.VisitWithLimit(maxHandoverCalls, sortByLastUse(pending), handOverBurst, func() { s.isHandingOver = false })
	return !s.isHandingOver
}

func (b *burst) handOverFrames(deadline clock.Time, finish func()) {
	s := b.service
	replicas := slices.DeleteFunc(s.listReplicas(b.group.id), func(server wire.ID) bool { return !s.isAvailable(server) })
	b.handoverThreshold = b.info.PresentFrameCount + minRepeatedHandoverFrames
	if b.phase == phaseSettled {
		finish()
		return
	}
	s.sendFrames(&wire.ArchiveCall_Copy{Info: proto.CloneOf(b.info), Audio: b.frames.acquireAudio()}, replicas, deadline, finish)
}

// sendFrames tries one of replicas after the other until deadline, and then the local store, whose repair makes the second copy.
func (s *Service) sendFrames(frames *wire.ArchiveCall_Copy, replicas []wire.ID, deadline clock.Time, finish func()) {
	if len(replicas) == 0 || s.getTime() > deadline {
		frames.Info.HasEnded, frames.IsUrgent = true, true
		s.sendCopy(s.layers.Overlay.SelfID(), frames, func(wire.RecordingRefusal) { finish() })
		return
	}
	s.call(replicas[0], &wire.ArchiveCall{Method: &wire.ArchiveCall_Handover{Handover: frames}}, func(result *wire.ArchiveResult) {
		if result.Refusal == accepted {
			finish()
		} else {
			s.sendFrames(frames, replicas[1:], deadline, finish)
		}
	})
}

// acceptFrames takes over the duty to store frames, unless their talker completes the burst.
func (s *Service) acceptFrames(frames *wire.ArchiveCall_Copy) wire.RecordingRefusal {
	if !frames.Info.IsRecorded() || !s.isAvailable(s.layers.Overlay.SelfID()) || s.isMemoryExhausted() {
		return unavailable
	}
	id := wire.GroupID(frames.Info.Group)
	b := s.useBurst(id, frames.Info.Token)
	if state := s.layers.Controller.GetFloor(id); b.grantedAt == 0 && state.GetHeld() && state.GetToken() == b.token {
		s.startHold(state, 0)
	}
	if b.mergeAudio(frames.Info, frames.Audio) != nil {
		return unavailable
	}
	b.mayBeOnlyCopy = b.mayBeOnlyCopy || frames.Info.IsComplete()
	b.awaitUpload()
	return accepted
}
