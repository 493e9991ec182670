package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// maxStateCount bounds the states of a handset that ListReceipts returns for one burst.
const maxStateCount = 64

// ErrDamaged means that the audio of a burst is unreadable or fails its checksum.
var ErrDamaged = errors.New("the stored audio is damaged")

// getRecord returns nil if key is absent.
func (a *Archive) getRecord(key []byte) (*wire.BurstRecord, error) {
	value, err := a.volume.Get(key)
	if err != nil || value == nil {
		return nil, err
	}
	return decodeRecord(value)
}

func decodeRecord(value []byte) (*wire.BurstRecord, error) {
	record := &wire.BurstRecord{}
	if err := proto.Unmarshal(value, record); err != nil || record.Info == nil {
		return nil, fmt.Errorf("index entry of %d bytes is not a burst", len(value))
	}
	return record, nil
}

// Lookup returns the newest limit bursts that match query.
func (a *Archive) Lookup(query *wire.ArchiveCall_Lookup, limit int, now int64) (bursts []*wire.BurstInfo, err error) {
	group := wire.ParseID(query.Group)
	lower, upper := getPrefixEnd(buildBurstKey(group, query.AfterToken)), getPrefixEnd(buildBurstKey(group, query.LastToken))
	scanErr := a.volume.Scan(lower, upper, Descending, func(_, value []byte) bool {
		var record *wire.BurstRecord
		if record, err = decodeRecord(value); err == nil && record.Info.ExpiresAtMs > now {
			bursts = append(bursts, record.Info)
		}
		return err == nil && len(bursts) < limit
	})
	return bursts, cmp.Or(err, scanErr)
}

// Read returns a burst and its audio. Both are nil if the archive does not have it. With ErrDamaged
// it still returns the description.
func (a *Archive) Read(group wire.ID, token uint64, now int64) (*wire.BurstInfo, []byte, error) {
	record, err := a.getRecord(buildBurstKey(group, token))
	if record == nil || record.Info.ExpiresAtMs <= now {
		return nil, nil, err
	}
	if record.AudioSize == 0 {
		return record.Info, nil, nil
	}
	audio, err := a.volume.ReadSegment(record.Segment, record.AudioOffset, int(record.AudioSize))
	if err == nil && wire.ComputeAudioChecksum(audio) != record.AudioChecksum {
		err = ErrDamaged
	}
	if err != nil {
		return record.Info, nil, fmt.Errorf("segment %s at offset %d: %w", record.Segment, record.AudioOffset, err)
	}
	return record.Info, audio, nil
}

// Search returns the bursts with audio that match query, newest first. Its cost depends only on
// query.Limit.
func (a *Archive) Search(query *wire.ArchiveCall_Search, now int64) (bursts []*wire.BurstInfo, err error) {
	scope := buildScope(query.Group, query.Talker)
	lower, upper := buildKey(searchPrefix, scope, encodeNumber(max(query.FromMs, 0))), buildKey(searchPrefix, scope, query.Before)
	err = a.visitReferenced(lower, upper, Descending, now, func(_ []byte, record *wire.BurstRecord) bool {
		bursts = append(bursts, record.Info)
		return len(bursts) < int(query.Limit)
	})
	return bursts, err
}

// ListCopies returns the next bursts with audio whose partner's ID starts with prefix, up to the
// limits, and the cursor of the page that follows. A nil cursor is the start and the end.
func (a *Archive) ListCopies(
	prefix, cursor []byte, maxCount, maxBytes int, now int64,
) (records []*wire.BurstRecord, next []byte, err error) {
	lower := buildKey(partnerPrefix, prefix)
	upper := getPrefixEnd(lower)
	if cursor != nil {
		lower = cursor
	}
	err = a.visitReferenced(lower, upper, Ascending, now, func(key []byte, record *wire.BurstRecord) bool {
		if maxBytes -= int(record.AudioSize); len(records) == maxCount || maxBytes < 0 && len(records) > 0 {
			next = bytes.Clone(key)
		} else {
			records = append(records, record)
		}
		return next == nil
	})
	return records, next, err
}

// visitReferenced visits the unexpired bursts that the keys from lower to upper name in their last bytes.
func (a *Archive) visitReferenced(
	lower, upper []byte, order Order, now int64, visit func([]byte, *wire.BurstRecord) bool,
) (err error) {
	scanErr := a.volume.Scan(lower, upper, order, func(key, _ []byte) bool {
		var record *wire.BurstRecord
		record, err = a.getRecord(buildKey(burstPrefix, key[len(key)-burstIDSize:]))
		return err == nil && (record == nil || record.Info.ExpiresAtMs <= now || visit(key, record))
	})
	return cmp.Or(err, scanErr)
}

// ListReceipts returns a handset's receipts for a burst, its states during the burst, and the state before.
func (a *Archive) ListReceipts(query *wire.ArchiveCall_Receipts) (receipts []*wire.Receipt, err error) {
	collect := func(_, value []byte) bool {
		receipt := &wire.Receipt{}
		err = proto.Unmarshal(value, receipt)
		receipts = append(receipts, receipt)
		isLastState := receipt.Token == 0 && receipt.ChangedAtMs <= query.FromMs
		return err == nil && !isLastState && len(receipts) < maxStateCount
	}
	ofBurst := buildKey(receiptPrefix, query.Group, query.Handset, encodeNumber(query.Token))
	if scanErr := a.volume.Scan(ofBurst, getPrefixEnd(ofBurst), Ascending, collect); cmp.Or(err, scanErr) != nil {
		return nil, cmp.Or(err, scanErr)
	}
	states := buildKey(statePrefix, query.Group, query.Handset)
	upper := append(buildKey(statePrefix, query.Group, query.Handset, encodeNumber(query.ToMs)), math.MaxUint8)
	scanErr := a.volume.Scan(states, upper, Descending, collect)
	return receipts, cmp.Or(err, scanErr)
}
