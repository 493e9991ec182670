package state

import (
	"maps"
	"slices"
	"time"
	"weak"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Calls are apart from State.Groups, so no listing, roster, incident or repair sees them. The version of a call never
// changes, so the members of one that a range has lost get their recordings back with their next call.

const (
	// callGroupVersion is the only version of a call.
	callGroupVersion = 1
	// callMaxPriority excludes an emergency, which others must hear.
	callMaxPriority = 2
)

// Call is a private call.
type Call struct {
	record *wire.CallRecord
	// group follows from record and is five times as large, so it is kept only while a caller uses it.
	group weak.Pointer[Group]
	// AppliedAt is not replicated. It is when this replica applied the latest request for the call, or its snapshot.
	AppliedAt clock.Time
	// IsAppliedOnTime says that AppliedAt is the time of the request, and not that of a restart or a catch-up.
	IsAppliedOnTime bool
}

// GetOpeningTime returns the stored time of the latest request for the call.
func (c *Call) GetOpeningTime() time.Time { return time.UnixMilli(c.record.OpenedAtMs) }

// FindGroup returns an open group or a call, or nil.
func (s *State) FindGroup(id wire.ID) *Group {
	if call := s.Calls[id]; call != nil {
		return call.getGroup()
	}
	return s.Groups[id]
}

// storeCall keeps record, unless s has a later one. It reports whether the call is new.
func (s *State) storeCall(record *wire.CallRecord) (id wire.ID, isNew bool) {
	id = wire.GroupID(wire.FormatCallGroup(record.FirstMember, record.SecondMember))
	if known := s.Calls[id]; known != nil {
		known.mergeRecord(record)
		return id, false
	}
	s.Calls[id] = &Call{record: record}
	return id, true
}

// mergeRecord merges the holder versions by themselves, because the times come from wall clocks.
func (c *Call) mergeRecord(record *wire.CallRecord) {
	known, added := wire.DecodeHolderVersions(c.record.HolderVersions), wire.DecodeHolderVersions(record.HolderVersions)
	if record.OpenedAtMs > c.record.OpenedAtMs {
		c.record = record
	}
	if known != added {
		c.record, c.group = proto.CloneOf(c.record), weak.Pointer[Group]{}
		c.record.HolderVersions = []uint64{max(known[0], added[0]), max(known[1], added[1])}
	}
}

func (c *Call) getGroup() *Group {
	if group := c.group.Value(); group != nil {
		return group
	}
	record := c.record
	group := DecodeGroup(&wire.GroupRecord{
		Name: wire.FormatCallGroup(record.FirstMember, record.SecondMember), Version: callGroupVersion,
		MaxBurstMs: uint32(directory.DefaultMaxBurst.Milliseconds()), QueueLimit: directory.DefaultQueueLimit,
		Members: []*wire.MemberRecord{
			{Name: record.FirstMember, MaxPriority: callMaxPriority},
			{Name: record.SecondMember, MaxPriority: callMaxPriority},
		},
	})
	group.HolderVersions, c.group = record.HolderVersions, weak.Make(group)
	return group
}

func (t *Transaction) changeCall(change *wire.CallChange) *apierror.Error {
	if t.RestoreState.GetAwaitsRestore() {
		return directory.NewRestoreWaitError("call", "")
	}
	t.hasHadCalls = true
	switch change := change.Change.(type) {
	case *wire.CallChange_Opening:
		change.Opening.OpenedAtMs = t.TimeMillis
		id, isNew := t.storeCall(change.Opening)
		if t.OpenedCalls = append(t.OpenedCalls, t.Calls[id]); isNew {
			t.ChangedGroups = append(t.ChangedGroups, id)
		}
	case *wire.CallChange_Entry_:
		record := t.ensureHandset(change.Entry.Handset)
		added := &wire.RecentCall{Peer: change.Entry.Peer, OpenedAtMs: t.TimeMillis}
		if change.Entry.KeepsEarlierCalls {
			t.prepareRecentCall(record, added)
		}
		addRecentCall(record, added)
		t.touchProfile(record)
	case *wire.CallChange_ExpiredBeforeMs:
		t.expireCalls(change.ExpiredBeforeMs)
	}
	return nil
}

// addRecentCall replaces any earlier call with the same peer.
func addRecentCall(record *wire.HandsetRecord, added *wire.RecentCall) {
	if index := slices.IndexFunc(record.Calls, func(call *wire.RecentCall) bool { return call.Peer == added.Peer }); index >= 0 {
		added.OpenedAtMs = max(added.OpenedAtMs, record.Calls[index].OpenedAtMs+1)
		record.Calls = slices.Delete(record.Calls, index, index+1)
	}
	record.Calls = appendBounded(record.Calls, added, wire.MaxRecentCalls)
}

func (t *Transaction) expireCalls(beforeMillis int64) {
	for _, id := range wire.SortedIDs(t.Calls) {
		if t.Calls[id].record.OpenedAtMs < beforeMillis {
			delete(t.Calls, id)
			t.ChangedGroups = append(t.ChangedGroups, id)
		}
	}
	for _, record := range t.Handsets {
		record.Calls = slices.DeleteFunc(record.Calls, isOpenedBefore(beforeMillis))
	}
	for _, earlier := range t.earlierCalls {
		t.setEarlierCalls(earlier.Handset, slices.DeleteFunc(earlier.Calls, isOpenedBefore(beforeMillis)))
	}
	t.HasExpiredCalls = true
}

func isOpenedBefore(millis int64) func(*wire.RecentCall) bool {
	return func(call *wire.RecentCall) bool { return call.OpenedAtMs < millis }
}

// HasCallsBefore reports whether an expiry with beforeMillis would remove anything.
func (s *State) HasCallsBefore(beforeMillis int64) bool {
	if !s.hasHadCalls {
		return false
	}
	for call := range maps.Values(s.Calls) {
		if call.record.OpenedAtMs < beforeMillis {
			return true
		}
	}
	for record := range maps.Values(s.Handsets) {
		if slices.ContainsFunc(record.Calls, isOpenedBefore(beforeMillis)) {
			return true
		}
	}
	for earlier := range maps.Values(s.earlierCalls) {
		if slices.ContainsFunc(earlier.Calls, isOpenedBefore(beforeMillis)) {
			return true
		}
	}
	return false
}

// keepLaterCalls adds to an imported state the calls since the backup, whose recordings the stores still have.
func (s *State) keepLaterCalls(previous *State) {
	s.hasHadCalls = s.hasHadCalls || previous.hasHadCalls
	for _, call := range previous.Calls {
		s.storeCall(call.record)
	}
	for id, later := range previous.Handsets {
		if restored := s.Handsets[id]; restored != nil && (len(later.Calls) > 0 || isDeletedSince(restored, later)) {
			restored.Calls = proto.CloneOf(later).Calls
			s.setEarlierCalls(restored.Name, slices.Clone(previous.earlierCalls[id].GetCalls()))
		}
	}
}
