package directory

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func (s *state) encodeSnapshot() []byte {
	snapshot := &wire.DirectorySnapshot{
		FormatVersion:      formatVersion,
		MinorVersion:       minorVersion,
		Version:            s.version,
		Groups:             convertAll(listByID(s.groups), (*Group).encodeWithHistory),
		Handsets:           listByID(s.handsets),
		Revocations:        listByID(s.revocations),
		RevocationsVersion: s.revocationsVersion,
		Audit:              s.audit,
		Results:            s.results,
		IsUpgraded:         s.isUpgraded,
		Rollback:           s.rollback,
		IsImport:           s.isImport,

		Writes:                s.writes,
		DiscardedWriteVersion: s.discardedWriteVersion,
	}
	if s.requiresVersion3 {
		snapshot.MinorVersion = accessMinorVersion
	}
	for _, closed := range slices.Concat(listByID(s.closedGroups)...) {
		if closed.IsIncident {
			snapshot.ClosedIncidents = append(snapshot.ClosedIncidents, closed.encodeWithHistory())
		} else {
			snapshot.DeletedGroups = append(snapshot.DeletedGroups, closed.encodeWithHistory())
		}
	}
	for _, destination := range slices.Sorted(maps.Keys(s.outbox)) {
		snapshot.Outbox = s.outbox[destination].appendEntries(snapshot.Outbox, 0)
	}
	return marshal(snapshot)
}

func decodeSnapshot(encoded []byte, rangeCount int) (*state, error) {
	snapshot := &wire.DirectorySnapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return nil, fmt.Errorf("decode directory snapshot: %w", err)
	}
	// An empty snapshot is the initial state of a range.
	if len(encoded) > 0 && snapshot.FormatVersion != formatVersion {
		return nil, fmt.Errorf("directory snapshot has format version %d, expected %d", snapshot.FormatVersion, formatVersion)
	}
	s := newState(rangeCount)
	s.version, s.revocationsVersion = snapshot.Version, snapshot.RevocationsVersion
	s.audit, s.results, s.isUpgraded = snapshot.Audit, snapshot.Results, snapshot.IsUpgraded
	s.writes, s.discardedWriteVersion = snapshot.Writes, snapshot.DiscardedWriteVersion
	s.rollback, s.isImport = snapshot.Rollback, snapshot.IsImport
	s.requiresVersion3 = snapshot.MinorVersion >= accessMinorVersion || snapshot.IsImport
	for _, record := range snapshot.Groups {
		s.groups[wire.GroupID(record.Name)] = decodeGroup(record)
	}
	for _, record := range slices.Concat(snapshot.ClosedIncidents, snapshot.DeletedGroups) {
		s.addClosedGroup(decodeGroup(record))
	}
	for _, record := range snapshot.Handsets {
		s.handsets[wire.HandsetID(record.Name)] = record
		s.indexCode(record)
		if snapshot.MinorVersion == 0 && (record.IsDefined || record.LastIssuedAtS != 0) {
			record.AccessVersion = snapshot.Version
		}
	}
	for _, revocation := range snapshot.Revocations {
		s.revocations[wire.HandsetID(revocation.Handset)] = revocation
	}
	for _, entry := range snapshot.Outbox {
		s.outbox.restoreEntry(entry, rangeCount)
	}
	return s, nil
}

// listByID returns the values of table in ring order.
func listByID[T any](table map[wire.ID]T) []T {
	return convertAll(wire.SortedIDs(table), func(id wire.ID) T { return table[id] })
}
