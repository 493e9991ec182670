package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// The first byte of each stored key.
const (
	arrivalPrefix = 'a' // Then an arrival number. The value is the record's key.
	cursorPrefix  = 'c' // Then a server's ID. The value is the last arrival number received from it.
	eventPrefix   = 'e' // Then the hashes of an event. The value is Entry.getRank. Earlier releases ignore it.
	lineagePrefix = 'l' // The value is the lineage within which partialPrefix is valid. Earlier releases ignore it.
	recordPrefix  = 'r' // Then the record's key. The value is the record.
	targetPrefix  = 't' // Then the hash of the target and the record's key. The value is the record's key.
	versionPrefix = 'v' // The value is formatVersion.
	partialPrefix = 'w' // The key exists while the archive is partial. Earlier releases ignore it.
)

const (
	formatVersion = 1
	// A page ends after maxPageBytes of entries, or after maxScanCount records were examined.
	maxPageBytes = 128 << 10
	maxScanCount = 20_000
	// entryOverhead approximates the bytes of an entry in a message besides its stored form.
	entryOverhead = 100
)

// table has the blocking operations of an archive.
type table struct {
	storage.Table
	// lastArrival numbers the records in the order of their arrival. It is at least the wall clock
	// in microseconds, so that a disk that is empty or an old copy does not repeat a number.
	lastArrival uint64
	// isPartial says that the key partialPrefix exists, and hasNewLineage that the key lineagePrefix is outdated.
	isPartial, hasNewLineage bool
}

func (t *table) getCompleteness() Completeness {
	return Completeness{IsPartial: t.isPartial || t.hasNewLineage, IsUnproven: !t.isPartial && t.hasNewLineage}
}

// Transfer is the records of an archive whose arrival numbers are above After and at most Through.
type Transfer struct {
	Source  wire.ID `json:"source"`
	After   uint64  `json:"after"`
	Through uint64  `json:"through"`
	Entries []Entry `json:"entries"`
	// Packed has stored records, each after its length. A server of protocol version 3 would ignore it.
	Packed []byte `json:"packed,omitempty"`
}

// CountBytes approximates the size of the transfer in a message.
func (t Transfer) CountBytes() (byteCount int) {
	for _, entry := range t.Entries {
		byteCount += len(entry.Actor) + len(entry.Action) + len(entry.Target) + len(entry.Detail) + entryOverhead
		byteCount += proto.Size(entry.Members)
	}
	return byteCount + len(t.Packed)
}

// IsFull reports whether the size of a page, not the end of the archive, has probably ended the transfer.
func (t Transfer) IsFull() bool { return t.CountBytes() > maxPageBytes/2 }

// Describe returns record as an archive would return it.
func Describe(record *wire.AuditRecord) Entry { return describeRecord(computeKey(record), record) }

func joinKey(prefix byte, parts ...[]byte) []byte {
	return slices.Concat([]byte{prefix}, slices.Concat(parts...))
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func decodeArrivalKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// CheckTable returns the error with which Open would fail on disk.
func CheckTable(disk storage.Table) error {
	_, err := openTable(disk)
	return err
}

func openTable(disk storage.Table) (*table, error) {
	t := &table{Table: disk}
	version, versionErr := t.Get(joinKey(versionPrefix))
	partial, partialErr := t.Get(joinKey(partialPrefix))
	lineage, lineageErr := t.Get(joinKey(lineagePrefix))
	if err := cmp.Or(versionErr, partialErr, lineageErr); err != nil {
		return nil, err
	}
	t.isPartial, t.hasNewLineage = version == nil || partial != nil, !bytes.Equal(lineage, encodeNumber(t.Lineage()))
	if version != nil && !bytes.Equal(version, []byte{formatVersion}) {
		return nil, fmt.Errorf("the audit archive has format version %d, expected %d", version, formatVersion)
	}
	arrivals := storage.Bounds{Lower: joinKey(arrivalPrefix), Upper: joinKey(arrivalPrefix + 1), IsDescending: true}
	return t, t.Scan(arrivals, func(key, _ []byte) bool {
		t.lastArrival = decodeArrivalKey(key)
		return false
	})
}

// storeRecords commits batch together with the records that are new.
func (t *table) storeRecords(batch *storage.Batch, records []*wire.AuditRecord, now time.Time) error {
	arrival, isAdded, added := t.lastArrival, map[string]bool{}, []Entry(nil)
	for _, record := range records {
		key := computeKey(record)
		stored, err := t.Get(joinKey(recordPrefix, key))
		encoded, encodingErr := proto.Marshal(record)
		if err = cmp.Or(err, encodingErr); err != nil {
			return err
		}
		if stored == nil && !isAdded[string(key)] {
			isAdded[string(key)], added = true, append(added, describeRecord(key, record))
			arrival = max(arrival+1, uint64(max(now.UnixMicro(), 0)))
			batch.Put(joinKey(recordPrefix, key), encoded)
			batch.Put(joinKey(targetPrefix, hashFields(record.Target), key), key)
			batch.Put(joinKey(arrivalPrefix, encodeNumber(arrival)), key)
		}
	}
	if err := t.indexEvents(batch, added); err != nil {
		return err
	}
	err := t.commitChanges(batch)
	if err == nil {
		t.lastArrival = arrival
	}
	return err
}

func (t *table) commitChanges(batch *storage.Batch) error {
	if batch.IsEmpty() {
		return nil
	}
	return t.commitWithMetadata(batch, t.isPartial)
}

func (t *table) setPartial(isPartial bool) error {
	batch := &storage.Batch{}
	batch.Put(joinKey(lineagePrefix), encodeNumber(t.Lineage()))
	err := t.commitWithMetadata(batch, isPartial)
	t.hasNewLineage = t.hasNewLineage && err != nil
	return err
}

func (t *table) commitWithMetadata(batch *storage.Batch, isPartial bool) error {
	batch.Sync = true
	batch.Put(joinKey(versionPrefix), []byte{formatVersion})
	if isPartial {
		batch.Put(joinKey(partialPrefix), []byte{1})
	} else if t.isPartial {
		batch.Delete(joinKey(partialPrefix))
	}
	err := t.Commit(batch)
	if err == nil {
		t.isPartial = isPartial
	}
	return err
}

// acceptTransfer stores a transfer that leaves no gap, and returns the cursor of its source.
func (t *table) acceptTransfer(
	transfer Transfer, records []*wire.AuditRecord, now time.Time,
) (cursor uint64, err error) {
	cursorKey := joinKey(cursorPrefix, transfer.Source[:])
	stored, err := t.Get(cursorKey)
	if stored != nil {
		cursor = binary.BigEndian.Uint64(stored)
	}
	if err != nil || transfer.Through == 0 || transfer.After > cursor {
		return cursor, err
	}
	batch := &storage.Batch{}
	batch.Put(cursorKey, encodeNumber(transfer.Through))
	return transfer.Through, t.storeRecords(batch, records, now)
}

// scanRecords visits the records of a range of record keys or of an index, until visit returns false
// or a limit of the page is reached. It returns the last stored key, or nil if none remains.
func (t *table) scanRecords(
	bounds storage.Bounds, visit func(Entry) (isSelected, hasCapacity bool),
) (lastKey []byte, err error) {
	var scanCount, byteCount int
	scanErr := t.Scan(bounds, func(storedKey, value []byte) bool {
		key := storedKey[1:]
		if storedKey[0] != recordPrefix {
			key = value
			value, err = t.Get(joinKey(recordPrefix, key))
		}
		record := &wire.AuditRecord{}
		if err = cmp.Or(err, proto.Unmarshal(value, record)); err != nil || value == nil {
			return err == nil
		}
		isSelected, hasCapacity := visit(describeRecord(key, record))
		if scanCount++; isSelected {
			byteCount += len(value) + entryOverhead
		}
		if !hasCapacity || scanCount == maxScanCount || byteCount >= maxPageBytes {
			lastKey = bytes.Clone(storedKey)
		}
		return lastKey == nil
	})
	return lastKey, cmp.Or(err, scanErr)
}

func (t *table) readPage(filter Filter) (page Page, err error) {
	page.Completeness = t.getCompleteness()
	prefix := joinKey(recordPrefix)
	if filter.Target != "" {
		prefix = joinKey(targetPrefix, hashFields(filter.Target))
	}
	upper := filter.Before.decodeKey()
	if upper == nil {
		upper = []byte{0xff}
	}
	bounds := storage.Bounds{
		Lower: slices.Concat(prefix, encodeTime(filter.Since.UnixMilli())), Upper: slices.Concat(prefix, upper),
		IsDescending: true,
	}
	lastKey, err := t.scanRecords(bounds, func(entry Entry) (isSelected, hasCapacity bool) {
		isSelected = (filter.Actor == "" || entry.hasActor(filter.Actor)) &&
			entry.Target == cmp.Or(filter.Target, entry.Target) && !t.isAbbreviatedCopy(entry)
		if isSelected {
			isRepeated, _ := t.isRepeatedEvent(entry) // After an error, the page keeps entry.
			isSelected = !isRepeated
		}
		if isSelected {
			page.Entries = append(page.Entries, entry)
		}
		return isSelected, len(page.Entries) < filter.Limit
	})
	if lastKey != nil {
		page.Next = formatID(lastKey[len(prefix):])
	}
	return page, err
}

var abbreviationPattern = regexp.MustCompile(` and \d+ more(;|$)`)

// isAbbreviatedCopy reports whether the table also has entry with all names. The snapshots of the first release
// abbreviate a list of members, whereas a replay of its log does not.
func (t *table) isAbbreviatedCopy(entry Entry) (isCopy bool) {
	key := entry.ID.decodeKey()
	if binary.BigEndian.Uint64(key[8:]) != 0 {
		return false
	}
	match := abbreviationPattern.FindStringIndex(entry.Detail)
	if match == nil {
		return false
	}
	prefix := joinKey(targetPrefix, hashFields(entry.Target), key[:8])
	bounds := storage.Bounds{Lower: prefix, Upper: slices.Concat(prefix, encodeNumber(1))}
	// After an error, the page keeps entry.
	_, _ = t.scanRecords(bounds, func(other Entry) (bool, bool) {
		isCopy = other.Actor == entry.Actor && other.Action == entry.Action && strings.HasPrefix(other.Detail, entry.Detail[:match[0]]+", ")
		return false, !isCopy
	})
	return isCopy
}

// deleteExpired deletes a part of what is older than cutoff, and reports whether there was any.
func (t *table) deleteExpired(cutoff time.Time) (hasDeleted bool, err error) {
	batch := &storage.Batch{}
	records := storage.Bounds{
		Lower: joinKey(recordPrefix), Upper: joinKey(recordPrefix, encodeTime(cutoff.UnixMilli())),
	}
	_, err = t.scanRecords(records, func(entry Entry) (bool, bool) {
		batch.Delete(joinKey(recordPrefix, entry.ID.decodeKey()))
		batch.Delete(joinKey(targetPrefix, hashFields(entry.Target), entry.ID.decodeKey()))
		if key := entry.getEventKey(); key != "" {
			batch.Delete([]byte(key))
		}
		return false, true
	})
	arrivalCount := 0
	arrivals := storage.Bounds{
		Lower: joinKey(arrivalPrefix), Upper: joinKey(arrivalPrefix, encodeTime(cutoff.UnixMicro())),
	}
	scanErr := t.Scan(arrivals, func(key, _ []byte) bool {
		batch.Delete(bytes.Clone(key))
		arrivalCount++
		return arrivalCount < maxScanCount
	})
	return !batch.IsEmpty(), cmp.Or(err, scanErr, t.commitChanges(batch))
}
