package directoryservice

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

const (
	callExpiryInterval = time.Minute
	// callExpiryMargin covers wire.CallPressWindow, a queued press, its burst and the members' last reports.
	callExpiryMargin = 10 * time.Minute
)

// CallExpiryObserver removes what its layer has of the calls for which isExpired is true. Every replica of the range
// runs it in the same log entry, so it may change replicated state.
type CallExpiryObserver func(rangeID wire.RangeID, isExpired func(wire.ID) bool)

// callExpiry makes the leader of each range remove the calls whose recordings have expired.
type callExpiry struct {
	observers []CallExpiryObserver
	// startedAt and startedAtMillis are the start of the server on the monotonic and the wall clock.
	startedAt       clock.Time
	startedAtMillis int64
}

// OnCallExpiry must be called before the host starts.
func (s *Service) OnCallExpiry(observer CallExpiryObserver) {
	s.callExpiry.observers = append(s.callExpiry.observers, observer)
}

func (s *Service) startCallExpiry() {
	s.callExpiry.startedAt, s.callExpiry.startedAtMillis = s.Env.Scheduler.Now(), s.Env.WallClock().UnixMilli()
	s.Env.Scheduler.AfterFunc(callExpiryInterval, s.expireCalls)
}

// GetCallCutoff returns the Unix time in milliseconds before which the last request of an expired call lies.
func (s *Service) GetCallCutoff() int64 {
	// A wall clock that has jumped ahead must not remove anything.
	now := min(s.Overlay.GetRingTime().UnixMilli(),
		s.callExpiry.startedAtMillis+s.Env.Scheduler.Since(s.callExpiry.startedAt).Milliseconds())
	lifetime := s.ResolveRetention(directory.RetentionDefault) + callExpiryMargin
	for _, former := range s.GetDefaultRetention().GetFormer() {
		if longer := time.Duration(former.RetentionS)*time.Second + callExpiryMargin; now < former.EndedAtMs+longer.Milliseconds() {
			lifetime = max(lifetime, longer)
		}
	}
	return now - lifetime.Milliseconds()
}

func (s *Service) expireCalls() {
	s.Env.Scheduler.AfterFunc(callExpiryInterval, s.expireCalls)
	now, cutoff := s.Env.Scheduler.Now(), s.GetCallCutoff()
	maps.DeleteFunc(s.calls.budgetFullAt, func(_ wire.ID, fullAt clock.Time) bool { return fullAt <= now })
	for _, rangeID := range slices.Sorted(maps.Keys(s.Shards)) {
		local := s.Shards[rangeID]
		if local.Replica.IsLeader() && local.HasCallsBefore(cutoff) {
			change := wrapCallChange(&wire.CallChange{Change: &wire.CallChange_ExpiredBeforeMs{ExpiredBeforeMs: cutoff}})
			// The next pass repeats a command that fails.
			s.StoreCommand(rangeID, &wire.DirectoryCommand{Changes: []*wire.DirectoryChange{change}},
				func(*wire.DirectoryResult, error) {})
		}
	}
}

// notifyCallExpiry also names the calls that an earlier expiry, or a loss, has removed from the directory.
func (s *stateMachine) notifyCallExpiry() {
	for _, observer := range s.service.callExpiry.observers {
		observer(s.Replica.ID(), func(id wire.ID) bool { return id.IsCall() && len(s.ListIncarnations(id)) == 0 })
	}
}
