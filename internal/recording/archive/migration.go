package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// Format 1 has the same bursts, search keys and segments, but no digests, and one key for each receipt.
// Bursts are read and written while it is converted, in the order of the expiry keys.
const (
	migrationPrefix  = 'm' // -> the next expiry key to convert
	oldPartnerPrefix = 'p' // partner group token
	oldReceiptPrefix = 'r' // group handset token type -> Receipt
	oldStatePrefix   = 'j' // group handset time type -> Receipt

	migrationPageSize = 4096
)

// upgradeFormat marks a new index, or one of format 1, as having unpinnedFormatVersion.
func upgradeFormat(index *pebble.DB) error {
	batch := index.NewBatch()
	defer batch.Close()
	stored, closer, err := index.Get([]byte{formatPrefix})
	if err == nil {
		defer closer.Close()
	}
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		err = nil
	case err != nil || len(stored) == 1 && stored[0] >= unpinnedFormatVersion && stored[0] <= formatVersion:
		return err
	case bytes.Equal(stored, []byte{1}):
		err = batch.Set([]byte{migrationPrefix}, []byte{expiryPrefix}, nil)
	default:
		return fmt.Errorf("the recordings have format version %d, expected 1 to %d", stored, formatVersion)
	}
	err = errors.Join(err, batch.Set([]byte{formatPrefix}, []byte{unpinnedFormatVersion}, nil))
	return errors.Join(err, batch.Commit(pebble.Sync))
}

// Migrate converts some entries of format 1, and reports whether none remains. Until then the digests and
// the reports are incomplete.
func (a *Archive) Migrate(now int64) (isFinished bool, err error) {
	cursor, err := a.volume.Get([]byte{migrationPrefix})
	if cursor == nil {
		return err == nil, err
	}
	var expiryKeys [][]byte
	var next []byte
	err = a.volume.Scan(cursor, []byte{expiryPrefix + 1}, Ascending, func(key, _ []byte) bool {
		if len(expiryKeys) == migrationPageSize {
			next = bytes.Clone(key)
		} else {
			expiryKeys = append(expiryKeys, bytes.Clone(key))
		}
		return next == nil
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t := a.beginTransaction()
	for index := 0; index < len(expiryKeys) && err == nil; index++ {
		err = t.convertEntry(expiryKeys[index], now)
	}
	if t.changes = append(t.changes, Change{[]byte{migrationPrefix}, next}); err == nil {
		err = t.commit()
	}
	return next == nil && err == nil, err
}

func (t *transaction) convertEntry(expiryKey []byte, now int64) error {
	switch key := expiryKey[expiryKeyPrefix:]; key[0] {
	case burstPrefix:
		record, err := t.getCurrent(recordKey(key))
		if record != nil {
			t.changed[recordKey(key)] = proto.CloneOf(record)
			t.changes = append(t.changes, Change{Key: buildKey(oldPartnerPrefix, getPartner(record).Bytes(), key[1:])})
		}
		return err
	case oldReceiptPrefix, oldStatePrefix:
		t.changes = append(t.changes, Change{Key: expiryKey}, Change{Key: key})
		return t.convertReceipt(key, int64(binary.BigEndian.Uint64(expiryKey[1:])), now)
	}
	return nil
}

func (t *transaction) convertReceipt(key []byte, expiresAt, now int64) error {
	receipt := &wire.Receipt{}
	value, err := t.volume.Get(key)
	if value == nil || proto.Unmarshal(value, receipt) != nil {
		return err
	}
	receipt.HandsetId = key[1+wire.IDSize:][:wire.IDSize]
	report := &wire.DeliveryReport{
		Group: key[1:][:wire.IDSize], Token: receipt.Token, HourAtMs: TruncateToHour(receipt.ChangedAtMs),
		ReportedAtMs: min(now, expiresAt), ExpiresAtMs: expiresAt,
		Receipts: wire.AppendAudioFrame(nil, appendValue(nil, receipt)),
	}
	// The report is smaller than the keys that it replaces, so a full disk does not stop the migration.
	t.freeBytes = max(t.freeBytes, int64(len(report.Receipts))+1)
	return t.applyWrite(&Write{Record: &wire.ArchiveRecord{Report: report}})
}
