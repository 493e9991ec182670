package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// ErrDiskNotEmpty means that InitializeDisk was given a disk that a server has used.
var ErrDiskNotEmpty = errors.New("replica: the store is already initialized")

// InitializeDisk writes the first replicas of the founding server self to its empty disk. place
// returns the voters of a range and must be the same function for every founder. So must initialModules.
//
// Nothing else creates a range of the ring. In particular, a founder that later starts on an empty disk joins
// like a new server.
func InitializeDisk(
	disk storage.Disk, self wire.ID, clusterVersion wire.ProtocolVersion, rangeCount int,
	place func(wire.RangeID) []wire.ID, initialModules ...*wire.RangeModuleState,
) error {
	if err := disk.Load(func(_, _ []byte) error { return ErrDiskNotEmpty }); err != nil {
		return err
	}
	batch := &storage.Batch{Sync: true}
	batch.Put([]byte(headerKey), encodeHeader(self, rangeCount, getStoreVersion(clusterVersion)))
	first := position{term: 1, index: 1}
	for rangeID := range wire.RangeID(rangeCount) {
		voters := place(rangeID)
		initial := snapshot{last: first, configuration: newConfiguration(0, first, voters), modules: initialModules}
		putFirstReplica(batch, disk, self, rangeID, rangeCount, initial)
	}
	return disk.Commit(batch)
}

// putFirstReplica adds nothing to batch unless self is a member of initial.
func putFirstReplica(
	batch *storage.Batch, disk storage.Disk, self wire.ID, rangeID wire.RangeID, rangeCount int, initial snapshot,
) {
	members := initial.configuration.members
	if index := slices.IndexFunc(members, func(m member) bool { return m.server == self }); index >= 0 {
		hardState := &wire.RangeHardState{ReplicaId: members[index].id, Lineage: disk.Lineage()}
		batch.Put(encodeKey(rangeID, hardStateTag), mustMarshal(hardState))
		batch.Put(encodeKey(rangeID, snapshotTag), initial.encode(rangeID, rangeCount))
	}
}

// loader rebuilds the replicas from records in key order, holding one range's log at a time.
type loader struct {
	host      *Host
	hasHeader bool
	rangeID   wire.RangeID
	hardState *wire.RangeHardState
	replica   *Range
}

var errInconsistentRecords = errors.New("missing or inconsistent record")

func (h *Host) loadReplicas() error {
	l := &loader{host: h}
	if err := h.disk.Load(l.loadRecord); err != nil {
		return err
	}
	if l.hasHeader {
		return l.finishRange()
	}
	batch := &storage.Batch{}
	h.putHeader(batch)
	return h.disk.Commit(batch)
}

func (l *loader) loadRecord(key, value []byte) error {
	if string(key) == headerKey {
		l.hasHeader = true
		return l.checkHeader(value)
	}
	if !l.hasHeader || len(key) < rangeKeySize || key[0] != rangeKeyPrefix {
		return fmt.Errorf("unexpected key %x", key)
	}
	if rangeID := wire.RangeID(binary.BigEndian.Uint32(key[1:])); rangeID != l.rangeID {
		if err := l.finishRange(); err != nil {
			return err
		}
		l.rangeID, l.hardState, l.replica = rangeID, nil, nil
	}
	if err := l.loadRangeRecord(key[rangeKeySize-1], key[rangeKeySize:], value); err != nil {
		return fmt.Errorf("range %d, key %x: %w", l.rangeID, key, err)
	}
	return nil
}

func (l *loader) checkHeader(header []byte) error {
	h := l.host
	highest := getStoreVersion(h.endpoint.ProtocolVersion())
	expected := encodeHeader(h.selfID, len(h.ranges), highest)
	if len(header) < len(expected) {
		return fmt.Errorf("the store's header has %d bytes, expected %d", len(header), len(expected))
	}
	switch version := binary.BigEndian.Uint32(header); {
	case version == 0 || version > highest:
		return fmt.Errorf("the store has format version %d, and this release opens 1 to %d", version, highest)
	case !bytes.Equal(header[4:], expected[4:]):
		return fmt.Errorf("the store belongs to server %x with %d ranges, expected server %s with %d ranges",
			header[8:], binary.BigEndian.Uint32(header[4:]), h.selfID, len(h.ranges))
	default:
		h.overlay.RaiseClusterVersion(version)
		return nil
	}
}

func (l *loader) loadRangeRecord(tag byte, suffix, value []byte) error {
	switch {
	case tag == replacedTag && len(suffix) == 8:
		l.host.addReplacedState(&ReplacedState{
			RangeID: l.rangeID, RebuildGeneration: binary.BigEndian.Uint64(suffix), Exported: bytes.Clone(value),
		})
		return nil
	case tag == hardStateTag && l.host.isValidRange(l.rangeID):
		l.hardState = &wire.RangeHardState{}
		return proto.Unmarshal(value, l.hardState)
	case tag == snapshotTag && l.hardState != nil && l.replica == nil:
		return l.loadSnapshot(value)
	case tag == entryTag && l.replica != nil:
		return l.loadEntry(value)
	default:
		return errInconsistentRecords
	}
}

func (l *loader) loadSnapshot(value []byte) error {
	state, err := l.host.decodeSnapshot(l.rangeID, value)
	if err != nil {
		return err
	}
	if l.replica, err = l.host.openReplica(l.rangeID, l.hardState, state); err != nil {
		return err
	}
	l.replica.stored = storedExtent{snapshotIndex: state.last.index, snapshotBytes: len(value)}
	return nil
}

func (l *loader) loadEntry(value []byte) error {
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(value, entry); err != nil {
		return err
	}
	if entry.GetIndex() != l.replica.log.getLast().index+1 {
		return errInconsistentRecords
	}
	l.replica.log.appendEntries([]*raftpb.Entry{entry})
	return nil
}

// finishRange applies the entries of the current range that are known to be committed.
func (l *loader) finishRange() error {
	if l.hardState == nil {
		return nil
	}
	r := l.replica
	if r == nil || r.hardState.Commit > r.log.getLast().index {
		return fmt.Errorf("range %d: %w", l.rangeID, errInconsistentRecords)
	}
	r.stored.lastIndex, r.stored.entryBytes = r.log.getLast().index, r.log.byteCount
	r.applyEntries(r.log.sliceEntries(r.applied.index, r.hardState.Commit))
	r.trimLog()
	return nil
}
