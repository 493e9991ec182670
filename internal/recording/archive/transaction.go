package archive

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// maxRetainedBufferSize bounds the arena that is kept for the next commit, in bytes.
const maxRetainedBufferSize = 4 << 20

// transaction collects the effects of one commit. It never modifies a record that it has read.
type transaction struct {
	volume    Volume
	freeBytes int64
	// stored has the records that were read, and changed those that replace them. Nil is an absent record.
	stored, changed map[recordKey]*wire.ArchiveRecord
	// newAudio has the audio of the records that do not have their offset yet.
	newAudio     map[*wire.ArchiveRecord][]byte
	digestDeltas map[digestKey]digest
	pinDeltas    map[pinKey]digest
	// trimmedSegments has the segments whose records have not changed since RemoveSegments selected them.
	trimmedSegments map[string]bool
	// removedSegments has the deleted segments whose length is still in the index.
	removedSegments []string
	expired         expiredBounds
	changes         []Change
	receipts        [][]byte
	arena           []byte
}

func newTransaction(volume Volume) transaction {
	return transaction{
		volume: volume, stored: map[recordKey]*wire.ArchiveRecord{}, changed: map[recordKey]*wire.ArchiveRecord{},
		newAudio: map[*wire.ArchiveRecord][]byte{}, digestDeltas: map[digestKey]digest{},
		pinDeltas: map[pinKey]digest{}, trimmedSegments: map[string]bool{},
	}
}

func (a *Archive) beginTransaction() *transaction {
	t := &a.transaction
	clear(t.stored)
	clear(t.changed)
	clear(t.newAudio)
	clear(t.digestDeltas)
	clear(t.pinDeltas)
	t.expired = expiredBounds{}
	t.freeBytes, t.changes, t.arena = a.volume.MeasureFreeBytes(), t.changes[:0], t.arena[:0]
	return t
}

// allocate returns an empty slice with capacity for byteCount bytes, which is valid until the next transaction.
func (t *transaction) allocate(byteCount int) []byte {
	if byteCount > cap(t.arena)-len(t.arena) {
		t.arena = make([]byte, 0, max(byteCount, min(2*cap(t.arena), maxRetainedBufferSize)))
	}
	start := len(t.arena)
	t.arena = t.arena[:start+byteCount]
	return t.arena[start:start:len(t.arena)]
}

// getCurrent returns the record with key as the transaction has left it so far, or nil.
func (t *transaction) getCurrent(key recordKey) (record *wire.ArchiveRecord, err error) {
	record, isChanged := t.changed[key]
	if !isChanged {
		record, err = readRecord(t.volume, []byte(key))
		t.stored[key] = record
	}
	return record, err
}

func (t *transaction) cloneRecord(record *wire.ArchiveRecord) *wire.ArchiveRecord {
	clone := proto.CloneOf(record)
	if audio := t.newAudio[record]; audio != nil {
		t.newAudio[clone] = audio
	}
	return clone
}

func (t *transaction) reserveSpace(byteCount int) error {
	if t.freeBytes <= int64(byteCount) {
		return ErrFull
	}
	t.freeBytes -= int64(byteCount)
	return nil
}

// appendAudio makes audio that of record.
func (t *transaction) appendAudio(record *wire.ArchiveRecord, audio []byte) error {
	if err := t.reserveSpace(len(audio)); err != nil || len(audio) == 0 {
		return err
	}
	record.Segment, t.newAudio[record] = formatSegmentName(record.Info.ExpiresAtMs), audio
	record.AudioSize, record.AudioChecksum = uint32(len(audio)), wire.ComputeAudioChecksum(audio)
	return nil
}

func (t *transaction) commit() error {
	keys := slices.Sorted(maps.Keys(t.changed))
	for _, name := range t.removedSegments {
		t.changes = append(t.changes, Change{Key: buildLengthKey(name)})
	}
	t.removedSegments = nil
	for index, key := range keys {
		if record := t.changed[key]; t.newAudio[record] != nil {
			if err := t.writeSegment(record.Segment, keys[index:]); err != nil {
				return err
			}
		}
		t.replaceRecord(key, t.stored[key], t.changed[key])
	}
	if err := cmp.Or(t.updateDigests(), t.updatePins(), t.updateExpiredBounds(), t.raiseFormat()); err != nil || len(t.changes) == 0 {
		return err
	}
	return t.volume.Commit(t.changes)
}

// raiseFormat stores the format version that the changes require, unless the index has a later one.
func (t *transaction) raiseFormat() error {
	var required byte
	if len(t.pinDeltas) > 0 {
		required = pinnedFormatVersion
	}
	for _, record := range t.changed {
		if record.GetReport().GetPart() != 0 {
			required = formatVersion
		}
	}
	if required == 0 {
		return nil
	}
	stored, err := t.volume.Get([]byte{formatPrefix})
	if len(stored) != 1 || stored[0] < required {
		t.changes = append(t.changes, Change{[]byte{formatPrefix}, []byte{required}})
	}
	return err
}

// writeSegment appends the new audio of those of keys that belong to a segment, and sets their offsets.
func (t *transaction) writeSegment(name string, keys []recordKey) error {
	var records []*wire.ArchiveRecord
	var parts [][]byte
	for _, key := range keys {
		if record := t.changed[key]; t.newAudio[record] != nil && record.Segment == name {
			records, parts = append(records, record), append(parts, t.newAudio[record])
			delete(t.newAudio, record)
		}
	}
	length, err := readSegmentLength(t.volume, name)
	if err != nil {
		return err
	}
	offset, err := t.volume.AppendSegment(name, parts)
	truncatedBytes := max(length-offset, 0)
	for _, record := range records {
		record.AudioOffset = offset
		offset += int64(record.AudioSize)
	}
	t.changes = append(t.changes, Change{buildLengthKey(name), encodeNumber(offset + truncatedBytes)})
	return err
}

// replaceRecord adds the changes that replace previous by next, and every key that refers to it. Either may be nil.
func (t *transaction) replaceRecord(key recordKey, previous, next *wire.ArchiveRecord) {
	if previous != nil {
		t.changes = append(t.changes, Change{Key: buildExpiryKey(GetExpiry(previous), []byte(key))})
		t.changes = appendSearchChanges(t.changes, previous, nil)
		t.addReference(previous, -1)
		if previous.IsInDigest {
			t.addToDigest(key, previous, -1)
		}
	}
	if next == nil {
		t.changes = append(t.changes, Change{Key: []byte(key)})
		return
	}
	next.IsPinned = next.AudioSize > 0 && next.Segment != formatSegmentName(GetExpiry(next))
	t.addReference(next, 1)
	// An empty burst that never had a second copy does not need one.
	partner, copyValue := getPartner(next), []byte{}
	if next.IsInDigest = next.AudioSize > 0 || next.Report != nil || !partner.IsZero(); next.IsInDigest {
		copyValue = slices.Concat(partner[:], encodeNumber(t.addToDigest(key, next, 1)))
	}
	t.changes = append(t.changes, Change{buildExpiryKey(GetExpiry(next), []byte(key)), copyValue})
	value := appendValue(t.allocate(proto.Size(next)), next)
	t.changes = append(appendSearchChanges(t.changes, next, []byte{}), Change{[]byte(key), value})
}

// appendValue encodes a message that was decoded before, so its strings are valid.
func appendValue(buffer []byte, message proto.Message) []byte {
	encoded, _ := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	return encoded
}
