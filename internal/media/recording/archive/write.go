package archive

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// expiryPageSize bounds the entries that one call of Expire removes.
const expiryPageSize = 2048

// The outcomes of a BurstWrite, besides nil and I/O errors.
var (
	ErrFull = errors.New("the disk has no room for recordings")
	// ErrAudioRequired means that a write without audio describes more frames than the archive has.
	ErrAudioRequired = errors.New("the archive lacks the burst's audio")
)

// Archive reads and writes recordings. Write and Expire run on the Volume's writer, and the other
// methods on its readers. Every time is in Unix milliseconds.
type Archive struct {
	volume Volume
	// expiredUpTo is a lower bound of the remaining expiry keys. It lets Expire skip the deleted ones.
	expiredUpTo []byte
}

// New returns an Archive on volume.
func New(volume Volume) *Archive { return &Archive{volume: volume, expiredUpTo: []byte{expiryPrefix}} }

// BurstWrite stores a burst unless the archive has as much of it. With no present frame it only
// records the hold.
type BurstWrite struct {
	Info  *wire.BurstInfo
	Audio []byte
	// Partner is the server of the other copy, or zero.
	Partner wire.ID
	// IsDamaged discards the stored audio first.
	IsDamaged bool
}

// ReceiptWrite stores a handset's receipt.
type ReceiptWrite struct {
	Group, Handset wire.ID
	Receipt        *wire.Receipt
	ExpiresAt      int64
}

// transaction collects the effects of one Write.
type transaction struct {
	*Archive
	hasCapacity bool
	// changed has the new records by key, and previous the stored ones that they replace.
	changed, previous map[string]*wire.BurstRecord
	// segments has the audio to append. An offset in appended counts from its start.
	segments map[string][]byte
	appended []*wire.BurstRecord
}

// Write applies the writes with one commit, and returns the outcome of each burst. Audio is durable
// before the index refers to it. A full disk drops the receipts and the holds.
func (a *Archive) Write(bursts []BurstWrite, receipts []ReceiptWrite) (outcomes []error, isFull bool) {
	byteCount := 0
	for _, write := range bursts {
		byteCount += len(write.Audio)
	}
	t := &transaction{
		Archive: a, hasCapacity: a.volume.HasCapacity(byteCount), segments: map[string][]byte{},
		changed: map[string]*wire.BurstRecord{}, previous: map[string]*wire.BurstRecord{},
	}
	for _, write := range bursts {
		outcomes = append(outcomes, t.applyBurst(write))
	}
	if !t.hasCapacity {
		receipts = nil
	}
	if err := t.commit(receipts); err != nil {
		outcomes = slices.Repeat([]error{err}, len(bursts))
	}
	return outcomes, !t.hasCapacity
}

func (t *transaction) applyBurst(write BurstWrite) error {
	key := buildBurstKey(wire.GroupID(write.Info.Group), write.Info.Token)
	current := t.changed[string(key)]
	if current == nil {
		var err error
		if current, err = t.getRecord(key); err != nil {
			return err
		}
		t.previous[string(key)] = proto.CloneOf(current)
	}
	isNewer := write.Info.Supersedes(current.GetInfo())
	switch {
	case write.IsDamaged && current != nil:
		current.Info.PresentFrameCount = 0
		t.changed[string(key)] = &wire.BurstRecord{Info: current.Info}
	case !isNewer:
		// A server with an earlier version is no second copy of this one.
		isSameVersion := write.Info.PresentFrameCount == current.Info.PresentFrameCount && write.Info.IsFinal == current.Info.IsFinal
		if isSameVersion && current.AudioSize > 0 && wire.ParseID(current.Partner) != write.Partner {
			current.Partner, t.changed[string(key)] = write.Partner.Bytes(), current
		}
	case !t.hasCapacity:
		return ErrFull
	case write.Info.PresentFrameCount == 0:
		t.changed[string(key)] = &wire.BurstRecord{Info: write.Info}
	case len(write.Audio) == 0:
		return ErrAudioRequired
	default:
		t.changed[string(key)] = t.appendAudio(write)
	}
	return nil
}

func (t *transaction) appendAudio(write BurstWrite) *wire.BurstRecord {
	segment := formatSegmentName(write.Info.ExpiresAtMs)
	record := &wire.BurstRecord{
		Info: write.Info, Partner: write.Partner.Bytes(), Segment: segment, AudioOffset: int64(len(t.segments[segment])),
		AudioSize: uint32(len(write.Audio)), AudioChecksum: wire.ComputeAudioChecksum(write.Audio),
	}
	t.segments[segment], t.appended = append(t.segments[segment], write.Audio...), append(t.appended, record)
	return record
}

func (t *transaction) commit(receipts []ReceiptWrite) error {
	offsets := map[string]int64{}
	for _, name := range slices.Sorted(maps.Keys(t.segments)) {
		var err error
		if offsets[name], err = t.volume.AppendSegment(name, t.segments[name]); err != nil {
			return err
		}
	}
	for _, record := range t.appended {
		record.AudioOffset += offsets[record.Segment]
	}
	var changes []Change
	for _, key := range slices.Sorted(maps.Keys(t.changed)) {
		changes = appendRecordChanges(changes, []byte(key), t.previous[key], t.changed[key])
	}
	for _, write := range receipts {
		key := buildReceiptKey(write)
		changes = append(changes, Change{key, encodeValue(write.Receipt)}, Change{buildExpiryKey(write.ExpiresAt, key), []byte{}})
	}
	if len(changes) == 0 {
		return nil
	}
	return t.volume.Commit(changes)
}

// appendRecordChanges replaces previous by next under key. Either may be nil.
func appendRecordChanges(changes []Change, key []byte, previous, next *wire.BurstRecord) []Change {
	if previous != nil {
		for _, indexKey := range listIndexKeys(previous) {
			changes = append(changes, Change{Key: indexKey})
		}
	}
	if next == nil {
		return append(changes, Change{Key: key})
	}
	for _, indexKey := range listIndexKeys(next) {
		changes = append(changes, Change{indexKey, []byte{}})
	}
	return append(changes, Change{key, encodeValue(next)})
}

func buildReceiptKey(write ReceiptWrite) []byte {
	prefix, order := byte(receiptPrefix), encodeNumber(write.Receipt.Token)
	if write.Receipt.Token == 0 {
		prefix, order = statePrefix, encodeNumber(write.Receipt.ChangedAtMs)
	}
	return buildKey(prefix, write.Group[:], write.Handset[:], order, []byte{byte(write.Receipt.Type)})
}

// encodeValue encodes a message that was decoded before, so its strings are valid. The result is not nil.
func encodeValue(message proto.Message) []byte {
	encoded, _ := proto.MarshalOptions{}.MarshalAppend([]byte{}, message)
	return encoded
}

// Expire removes some of what has expired by now, and reports whether more remains.
func (a *Archive) Expire(now int64) (hasMore bool, err error) {
	// The segments go first: that frees the space which the commit needs.
	if err := a.volume.RemoveSegmentsBefore(formatSegmentName(now)); err != nil {
		return false, err
	}
	var expiryKeys [][]byte
	err = a.volume.Scan(a.expiredUpTo, buildExpiryKey(now, nil), Ascending, func(key, _ []byte) bool {
		expiryKeys = append(expiryKeys, bytes.Clone(key))
		return len(expiryKeys) < expiryPageSize
	})
	if err != nil || len(expiryKeys) == 0 {
		return false, err
	}
	var changes []Change
	for _, expiryKey := range expiryKeys {
		key := expiryKey[expiryKeyPrefix:]
		var record *wire.BurstRecord
		if key[0] == burstPrefix {
			if record, err = a.getRecord(key); err != nil {
				return false, err
			}
		}
		changes = appendRecordChanges(append(changes, Change{Key: expiryKey}), key, record, nil)
	}
	if err := a.volume.Commit(changes); err != nil {
		return false, err
	}
	if hasMore = len(expiryKeys) == expiryPageSize; hasMore {
		a.expiredUpTo = expiryKeys[len(expiryKeys)-1]
	} else {
		a.expiredUpTo = []byte{expiryPrefix}
	}
	return hasMore, nil
}
