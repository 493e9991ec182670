package replication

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
	requests replacementRequests
	// unconfirmed has the partners that the latest poll awaited.
	unconfirmed []wire.ID
	isPolling   bool
	pollCount   int
}

// pollUnreadableDrain reports whether each of partners has confirmed, and otherwise asks the others.
func (s *Store) pollUnreadableDrain(partners []wire.ID) (isDrained bool) {
	if s.repair.unreadableDrain == nil {
		s.repair.unreadableDrain = &unreadableDrain{requests: replacementRequests{}}
	}
	drain, ring := s.repair.unreadableDrain, s.Overlay
	awaited := slices.DeleteFunc(slices.Clone(partners), func(peer wire.ID) bool {
		member, isKnown := ring.GetMember(peer)
		return drain.requests.isConfirmed(peer) || !isKnown || member.State == overlay.StateLeft
	})
	if drain.unconfirmed = awaited; len(awaited) == 0 || drain.isPolling {
		return len(awaited) == 0
	}
	// A poll whose number is a power of two is logged, from the eighth on.
	if drain.pollCount++; drain.pollCount >= 8 && drain.pollCount&(drain.pollCount-1) == 0 {
		member, _ := ring.GetMember(awaited[0])
		s.env.Logger.Warn("the recordings here are lost or cannot be read; the drain waits for the servers that may have their other copies",
			"server_count", len(awaited), "first_server", member.Name)
	}
	drain.isPolling = true
	rpc.VisitWithLimit(maxCatchUpCalls, awaited, func(peer wire.ID, finish func()) {
		s.requestReplacement(peer, drain.requests.getOrAddRequest(peer), finish)
	}, func() {
		s.env.Scheduler.AfterFunc(drainPollInterval, func() { drain.isPolling = false })
	})
	return false
}
