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
	// CallExpiryMargin covers wire.CallPressWindow, a queued press, its burst and the members' last reports.
	CallExpiryMargin = 10 * time.Minute
)

// CallExpiryObserver removes what its layer has of the calls for which isExpired is true. Every replica of the range
// runs it in the same log entry, so it may change replicated state.
type CallExpiryObserver func(rangeID wire.RangeID, isExpired func(wire.ID) bool)

// OnCallExpiry must be called before the host starts.
func (s *Service) OnCallExpiry(observer CallExpiryObserver) {
	s.callExpiryObservers = append(s.callExpiryObservers, observer)
}

// GetCallCutoff returns the Unix time in milliseconds before which the last request of an expired call lies.
func (s *Service) GetCallCutoff() int64 {
	now := s.Overlay.GetExpiryTime().UnixMilli()
	lifetime := s.ResolveRetention(directory.RetentionDefault) + CallExpiryMargin
	for _, former := range s.GetDefaultRetention().GetFormer() {
		if longer := time.Duration(former.RetentionS)*time.Second + CallExpiryMargin; now < former.EndedAtMs+longer.Milliseconds() {
			lifetime = max(lifetime, longer)
		}
	}
	return now - lifetime.Milliseconds()
}

// expireCalls makes the leader of each range remove the calls whose recordings have expired. It reads the retention
// first, because this server may have missed a raise.
func (s *Service) expireCalls() {
	s.Env.Scheduler.AfterFunc(callExpiryInterval, s.expireCalls)
	now := s.Env.Scheduler.Now()
	maps.DeleteFunc(s.calls.budgetFullAt, func(_ wire.ID, fullAt clock.Time) bool { return fullAt <= now })
	if len(s.listRangesWithCallsBefore(s.GetCallCutoff())) == 0 {
		return
	}
	s.FetchDefaultRetention(func(_ directory.Retention, err error) {
		if err != nil { // The next pass repeats whatever fails.
			return
		}
		cutoff := s.GetCallCutoff()
		for _, rangeID := range s.listRangesWithCallsBefore(cutoff) {
			change := wrapCallChange(&wire.CallChange{Change: &wire.CallChange_ExpiredBeforeMs{ExpiredBeforeMs: cutoff}})
			s.StoreCommand(rangeID, &wire.DirectoryCommand{Changes: []*wire.DirectoryChange{change}},
				func(*wire.DirectoryResult, error) {})
		}
	})
}

// listRangesWithCallsBefore returns the ranges that this server leads. A restore or a forced recovery, whose Unix time is
// the range's generation, may have lost a later request for any call, so it counts as one.
func (s *Service) listRangesWithCallsBefore(cutoffMillis int64) []wire.RangeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Shards)), func(rangeID wire.RangeID) bool {
		local := s.Shards[rangeID]
		return !local.Replica.IsLeader() || int64(local.Replica.Generation()) >= cutoffMillis/1000 ||
			!local.HasCallsBefore(cutoffMillis)
	})
}

// notifyCallExpiry also names the calls that an earlier expiry, or a loss, has removed from the directory.
func (s *stateMachine) notifyCallExpiry() {
	for _, observer := range s.service.callExpiryObservers {
		observer(s.Replica.ID(), func(id wire.ID) bool { return id.IsCall() && len(s.ListIncarnations(id)) == 0 })
	}
}
