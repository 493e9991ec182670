package recording

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
)

const drainPollInterval = time.Second

// unreadableDrain is the drain of records that cannot be read. Each possible partner must confirm that
// it has replaced the copies which were here.
type unreadableDrain struct {
	// isNotified has the peers that have scheduled their pass, and isConfirmed those whose pass has succeeded.
	isNotified, isConfirmed map[wire.ID]bool
	isPolling               bool
	pollCount               int
}

// pollUnreadableDrain reports whether each of partners has confirmed, and otherwise asks the others.
func (s *Service) pollUnreadableDrain(partners []wire.ID) (isDrained bool) {
	if s.repair.unreadableDrain == nil {
		s.repair.unreadableDrain = &unreadableDrain{isNotified: map[wire.ID]bool{}, isConfirmed: map[wire.ID]bool{}}
	}
	drain, ring := s.repair.unreadableDrain, s.layers.Overlay
	awaited := slices.DeleteFunc(slices.Clone(partners), func(peer wire.ID) bool {
		member, isKnown := ring.GetMember(peer)
		return drain.isConfirmed[peer] || !isKnown || member.State == overlay.StateLeft
	})
	if len(awaited) == 0 || drain.isPolling {
		return len(awaited) == 0
	}
	// A poll whose number is a power of two is logged, from the eighth on.
	if drain.pollCount++; drain.pollCount >= 8 && drain.pollCount&(drain.pollCount-1) == 0 {
		member, _ := ring.GetMember(awaited[0])
		s.env.Logger.Warn("the recordings here cannot be read; the drain waits for the servers that may have their other copies",
			"server_count", len(awaited), "first_server", member.Name)
	}
	drain.isPolling = true
	rpc.VisitWithLimit(maxCatchUpCalls, awaited, func(peer wire.ID, finish func()) {
		s.requestReplacement(drain, peer, finish)
	}, func() {
		s.env.Scheduler.AfterFunc(drainPollInterval, func() { drain.isPolling = false })
	})
	return false
}

func (s *Service) requestReplacement(drain *unreadableDrain, peer wire.ID, finish func()) {
	request, results := &wire.ArchiveCall{Method: &wire.ArchiveCall_Digests_{
		Digests: &wire.ArchiveCall_Digests{LacksCopy: true},
	}}, drain.isNotified
	if drain.isNotified[peer] {
		// An earlier release replaces the copies too, but does not say when it has finished.
		if member, _ := s.layers.Overlay.GetMember(peer); member.ProtocolVersion() < wire.ProtocolVersion3 {
			drain.isConfirmed[peer] = true
			finish()
			return
		}
		request, results = s.newCatchUpCall(), drain.isConfirmed
	}
	s.call(peer, request, func(result *wire.ArchiveResult) {
		results[peer] = result.Refusal == accepted
		finish()
	})
}
