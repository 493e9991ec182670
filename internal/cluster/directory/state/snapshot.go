package state

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
)

// EncodeSnapshot returns the input of DecodeSnapshot.
func (s *State) EncodeSnapshot() []byte {
	snapshot := &wire.DirectorySnapshot{
		FormatVersion:      FormatVersion,
		MinorVersion:       MinorVersion,
		Version:            s.Version,
		Groups:             sliceutil.ConvertAll(ListByID(s.Groups), (*Group).encodeWithHistory),
		Handsets:           ListByID(s.Handsets),
		Revocations:        ListByID(s.Revocations),
		RevocationsVersion: s.RevocationsVersion,
		Audit:              s.Audit,
		Results:            s.results,
		IsUpgraded:         s.isUpgraded,
		Rollback:           s.Rollback,
		Restore:            s.RestoreState,
		IsImport:           s.IsImport,
		EarlierCalls:       ListByID(s.earlierCalls),
		Calls:              sliceutil.ConvertAll(ListByID(s.Calls), func(call *Call) *wire.CallRecord { return call.record }),
		HasHadCalls:        s.hasHadCalls,

		Writes:                s.writes,
		DiscardedWriteVersion: s.discardedWriteVersion,
	}
	if s.RequiresVersion3 {
		snapshot.MinorVersion = AccessMinorVersion
	}
	if s.RequiresVersion4() {
		snapshot.MinorVersion = InputsMinorVersion
	}
	for _, closed := range slices.Concat(ListByID(s.closedGroups)...) {
		if closed.IsIncident {
			snapshot.ClosedIncidents = append(snapshot.ClosedIncidents, closed.encodeWithHistory())
		} else {
			snapshot.DeletedGroups = append(snapshot.DeletedGroups, closed.encodeWithHistory())
		}
	}
	for _, destination := range slices.Sorted(maps.Keys(s.Outbox)) {
		snapshot.Outbox = s.Outbox[destination].appendEntries(snapshot.Outbox, 0)
	}
	return wire.MustMarshal(snapshot)
}

// DecodeSnapshot accepts the snapshots of every release, and an empty one.
func DecodeSnapshot(encoded []byte, rangeCount int) (*State, error) {
	snapshot := &wire.DirectorySnapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return nil, fmt.Errorf("decode directory snapshot: %w", err)
	}
	// An empty snapshot is the initial state of a range.
	if len(encoded) > 0 && snapshot.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("directory snapshot has format version %d, expected %d", snapshot.FormatVersion, FormatVersion)
	}
	s := New(rangeCount)
	s.Version, s.RevocationsVersion = snapshot.Version, snapshot.RevocationsVersion
	s.Audit, s.results, s.isUpgraded = snapshot.Audit, snapshot.Results, snapshot.IsUpgraded
	s.writes, s.discardedWriteVersion = snapshot.Writes, snapshot.DiscardedWriteVersion
	s.Rollback, s.RestoreState, s.IsImport = snapshot.Rollback, snapshot.Restore, snapshot.IsImport
	s.RequiresVersion3 = snapshot.MinorVersion >= AccessMinorVersion || snapshot.IsImport
	for _, record := range snapshot.Groups {
		s.Groups[wire.GroupID(record.Name)] = DecodeGroup(record)
	}
	for _, record := range slices.Concat(snapshot.ClosedIncidents, snapshot.DeletedGroups) {
		s.addClosedGroup(DecodeGroup(record))
	}
	s.hasHadCalls = snapshot.HasHadCalls
	for _, earlier := range snapshot.EarlierCalls {
		s.setEarlierCalls(earlier.Handset, earlier.Calls)
	}
	for _, record := range snapshot.Calls {
		s.storeCall(record)
	}
	for _, record := range snapshot.Handsets {
		s.Handsets[wire.HandsetID(record.Name)] = record
		s.indexCode(record)
		if snapshot.MinorVersion == 0 && (record.IsDefined || record.LastIssuedAtS != 0) {
			record.AccessVersion = snapshot.Version
		}
	}
	for _, revocation := range snapshot.Revocations {
		s.Revocations[wire.HandsetID(revocation.Handset)] = revocation
	}
	for _, entry := range snapshot.Outbox {
		s.Outbox.restoreEntry(entry, rangeCount)
	}
	return s, nil
}

// ListByID returns the values of table in ring order.
func ListByID[T any](table map[wire.ID]T) []T {
	return sliceutil.ConvertAll(wire.SortedIDs(table), func(id wire.ID) T { return table[id] })
}

// DecodeSuccessor returns the state that replaces s when its replica restores snapshot in generation, which is a Unix
// time. IsImport means that snapshot is a corrected backup.
func (s *State) DecodeSuccessor(
	snapshot []byte, generation uint64, startsGeneration bool,
) (restored *State, isImport bool, err error) {
	if restored, err = DecodeSnapshot(snapshot, s.rangeCount); err != nil {
		return nil, false, err
	}
	if restored.IsImport || startsGeneration {
		restored.keepLaterHistory(s, int64(generation+1)*1000)
		restored.keepLaterCalls(s)
	}
	if restored.IsImport {
		if err := restored.keepRestoreState(s, generation); err != nil {
			return nil, false, err
		}
		restored.keepLaterGroups(s, int64(generation)*1000)
	}
	restored.keepLaterAccess(s)
	restored.RequiresVersion3 = restored.RequiresVersion3 || s.RequiresVersion3
	isImport, restored.IsImport = restored.IsImport, false
	return restored, isImport, nil
}
