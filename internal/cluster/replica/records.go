package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// formatVersion is the version of the keys, records and snapshots that this package stores.
const formatVersion = 1

// headerKey holds the store's format version, the range count and the server's Node-ID. It sorts first.
const headerKey = "header"

// From wire.ProtocolVersion5 on, the store's format version is the cluster version, and before that formatVersion. So a
// release does not open a store that may have entries of a later one.
func getStoreVersion(clusterVersion wire.ProtocolVersion) uint32 {
	if clusterVersion < wire.ProtocolVersion5 {
		return formatVersion
	}
	return uint32(clusterVersion)
}

// A range's keys are rangeKeyPrefix, the range ID, one of the tags and, for an entry, its index or,
// for a ReplacedState, its RebuildGeneration.
const (
	rangeKeyPrefix = 'r'
	rangeKeySize   = 6

	hardStateTag = 1
	snapshotTag  = 2
	entryTag     = 3
	replacedTag  = 4
)

func encodeHeader(server wire.ID, rangeCount int, storeVersion uint32) []byte {
	header := binary.BigEndian.AppendUint32(nil, storeVersion)
	return append(binary.BigEndian.AppendUint32(header, uint32(rangeCount)), server[:]...)
}

// putHeader precedes every entry of the present cluster version in the order of writes.
func (h *Host) putHeader(batch *storage.Batch) {
	batch.Put([]byte(headerKey), encodeHeader(h.selfID, len(h.ranges), getStoreVersion(h.overlay.ClusterVersion())))
	batch.Sync = true
}

func encodeKey(rangeID wire.RangeID, tag byte) []byte {
	key := append(make([]byte, 0, rangeKeySize+8), rangeKeyPrefix)
	return append(binary.BigEndian.AppendUint32(key, uint32(rangeID)), tag)
}

func encodeEntryKey(rangeID wire.RangeID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeKey(rangeID, entryTag), index)
}

// storedExtent describes the snapshot and the entries of one replica on disk.
type storedExtent struct {
	snapshotIndex, lastIndex  uint64
	snapshotBytes, entryBytes int
}

func (r *Range) openBatch() *storage.Batch { return &r.host.writer.openGroup().batch }

// requireSync makes runWhenDurable wait for everything that the replica has written so far.
func (r *Range) requireSync() {
	r.lastSync = r.host.writer.openGroup()
	r.lastSync.batch.Sync = true
}

func (r *Range) isDurable() bool { return r.lastSync == nil || r.lastSync.isDone }

// runWhenDurable runs callback, at once if possible, after the replica's synchronous writes.
func (r *Range) runWhenDurable(callback func()) {
	if r.isDurable() {
		callback()
	} else {
		r.lastSync.callbacks = append(r.lastSync.callbacks, callback)
	}
}

func (r *Range) writeHardState() {
	r.openBatch().Put(encodeKey(r.id, hardStateTag), mustMarshal(r.hardState))
}

// writeEntries stores at least one entry, and deletes the stored entries after the last of them.
func (r *Range) writeEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		r.openBatch().Put(encodeEntryKey(r.id, entry.GetIndex()), mustMarshal(entry))
	}
	lastIndex := entries[len(entries)-1].GetIndex()
	r.deleteEntries(lastIndex, r.stored.lastIndex)
	r.stored.lastIndex = lastIndex
	r.stored.entryBytes += measureEntries(entries...)
}

// writeSnapshot stores the encoded state at r.applied. It deletes the entries that the snapshot
// covers and those that r.log no longer has.
func (r *Range) writeSnapshot(encoded []byte) {
	lastIndex := r.log.getLast().index
	r.openBatch().Put(encodeKey(r.id, snapshotTag), encoded)
	r.deleteEntries(r.stored.snapshotIndex, min(r.applied.index, r.stored.lastIndex))
	r.deleteEntries(lastIndex, r.stored.lastIndex)
	r.stored = storedExtent{snapshotIndex: r.applied.index, lastIndex: lastIndex, snapshotBytes: len(encoded)}
}

// deleteEntries deletes the stored entries with an index in (after, last].
func (r *Range) deleteEntries(after, last uint64) {
	for index := after + 1; index <= last; index++ {
		r.openBatch().Delete(encodeEntryKey(r.id, index))
	}
}

func (r *Range) deleteRecords() {
	r.openBatch().Delete(encodeKey(r.id, hardStateTag))
	r.openBatch().Delete(encodeKey(r.id, snapshotTag))
	r.deleteEntries(r.stored.snapshotIndex, r.stored.lastIndex)
}
