package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"ringtalk/internal/base/wire"
)

// Audio is appended to the segment of its expiry and never moves, so an extension needs no space. A pin counts
// the records that expire in one hour and have their audio in the segment of an earlier one.
type pinKey struct {
	segment string
	hour    int64
}

// addReference counts the reference of record to its segment if sign is 1, and removes it if sign is -1.
func (t *transaction) addReference(record *wire.ArchiveRecord, sign int64) {
	delete(t.trimmedSegments, record.Segment)
	if record.IsPinned {
		key := pinKey{record.Segment, TruncateToHour(GetExpiry(record))}
		t.pinDeltas[key] = t.pinDeltas[key].add(digest{RecordCount: sign, AudioBytes: sign * int64(record.AudioSize)})
	}
}

func (t *transaction) updatePins() error {
	for key, delta := range t.pinDeltas {
		if err := t.updateSum(buildKey(pinPrefix, encodeNumber(key.hour), []byte(key.segment)), delta); err != nil {
			return err
		}
	}
	return nil
}

// segmentUsage has the bytes of a segment's audio by the hour of their expiry.
type segmentUsage map[int64]int64

// measureSegments returns the usage of the segments by name, in one consistent state of the index.
// The caller holds a.mutex.
func (a *Archive) measureSegments() (map[string]segmentUsage, error) {
	usages := map[string]segmentUsage{}
	addBytes := func(name string, hour, byteCount int64) {
		if usages[name] == nil {
			usages[name] = segmentUsage{}
		}
		if usages[name][hour] += byteCount; usages[name][hour] == 0 {
			delete(usages[name], hour)
		}
	}
	digestErr := a.volume.Scan([]byte{digestPrefix}, []byte{digestPrefix + 1}, Ascending, func(key, value []byte) bool {
		hour := int64(binary.BigEndian.Uint64(key[1+wire.IDSize:]))
		addBytes(formatSegmentName(hour), hour, decodeDigest(value).AudioBytes)
		return true
	})
	pinErr := a.volume.Scan([]byte{pinPrefix}, []byte{pinPrefix + 1}, Ascending, func(key, value []byte) bool {
		hour, byteCount := int64(binary.BigEndian.Uint64(key[1:])), decodeDigest(value).AudioBytes
		addBytes(formatSegmentName(hour), hour, -byteCount)
		addBytes(string(key[1+numberSize:]), hour, byteCount)
		return true
	})
	return usages, cmp.Or(digestErr, pinErr)
}

// scanSegment visits the records that refer to a segment. If visit returns false, it skips the rest of an hour.
func (a *Archive) scanSegment(name string, usage segmentUsage, visit func(*wire.ArchiveRecord) bool) (err error) {
	for _, hour := range slices.Sorted(maps.Keys(usage)) {
		scanErr := a.scanExpiryKeys(Selection{FromMs: hour, ToMs: hour + HourMillis}, func(key, _ []byte) bool {
			var record *wire.ArchiveRecord
			record, err = readRecord(a.volume, key[expiryKeyPrefix:])
			return err == nil && (record.GetSegment() != name || visit(record))
		})
		if err = cmp.Or(err, scanErr); err != nil {
			return err
		}
	}
	return nil
}

// FindLostAudio returns some records whose segment was deleted or truncated. It reads no intact segment.
func (a *Archive) FindLostAudio(now int64) (lost []*wire.ArchiveRecord, err error) {
	const maxLostCount = 4096
	a.mutex.Lock()
	usages, err := a.measureSegments()
	a.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(usages)) {
		length, lengthErr := readSegmentLength(a.volume, name)
		if err = cmp.Or(err, lengthErr); err != nil || !a.mayLackAudio(name, usages[name], length) {
			continue
		}
		err = a.scanSegment(name, usages[name], func(record *wire.ArchiveRecord) bool {
			if GetExpiry(record) >= now && a.IsDamaged(record) {
				lost = append(lost, record)
			}
			return len(lost) < maxLostCount
		})
		if err == nil && len(lost) == 0 {
			a.mutex.Lock()
			a.verifiedLengths[name] = length
			a.mutex.Unlock()
		}
	}
	return lost, err
}

// mayLackAudio reports whether a segment in use is shorter than its audio, or than an unverified expectedLength.
func (a *Archive) mayLackAudio(name string, usage segmentUsage, expectedLength int64) bool {
	var size int64
	for _, byteCount := range usage {
		size += byteCount
	}
	if size == 0 {
		return false
	}
	a.mutex.Lock()
	if a.verifiedLengths[name] != expectedLength {
		size = max(size, expectedLength)
	}
	a.mutex.Unlock()
	_, err := a.volume.ReadSegment(name, size-1, 1)
	return err != nil
}

func buildLengthKey(segment string) []byte { return buildKey(lengthPrefix, []byte(segment)) }

// readSegmentLength returns zero for a segment that only an earlier release has written.
func readSegmentLength(volume Volume, name string) (length int64, _ error) {
	value, err := volume.Get(buildLengthKey(name))
	_, _ = binary.Decode(value, binary.BigEndian, &length) // An absent value is zero.
	return length, err
}

// IsDamaged reports whether the audio of record is unreadable or fails its checksum.
func (a *Archive) IsDamaged(record *wire.ArchiveRecord) bool {
	_, err := readAudio(a.volume, record)
	return errors.Is(err, ErrDamaged)
}

// RemoveSegments deletes the audio that no record refers to from the segments of the hours that have ended by now.
func (a *Archive) RemoveSegments(now int64) error {
	if cursor, err := a.volume.Get([]byte{migrationPrefix}); cursor != nil || err != nil {
		return err // The digests are incomplete.
	}
	a.mutex.Lock()
	names, listErr := a.volume.ListSegments()
	usages, err := a.measureSegments()
	trimmed := a.transaction.trimmedSegments
	err = cmp.Or(listErr, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return err != nil || trimmed[name] || name >= formatSegmentName(now)
	})
	for _, name := range names {
		trimmed[name] = true
	}
	a.mutex.Unlock()
	for _, name := range names {
		if trimErr := a.trimSegment(name, usages[name]); trimErr != nil {
			err = trimErr
			a.mutex.Lock()
			delete(trimmed, name)
			a.mutex.Unlock()
		}
	}
	return err
}

// trimSegment does nothing if a commit has changed a record of the segment since usage was measured.
func (a *Archive) trimSegment(name string, usage segmentUsage) error {
	var used, gaps []ByteRange
	if err := a.scanSegment(name, usage, func(record *wire.ArchiveRecord) bool {
		used = append(used, ByteRange{record.AudioOffset, record.AudioOffset + int64(record.AudioSize)})
		return true
	}); err != nil {
		return err
	}
	slices.SortFunc(used, func(a, b ByteRange) int { return cmp.Compare(a.Start, b.Start) })
	var end int64
	for _, next := range used {
		if next.Start > end {
			gaps = append(gaps, ByteRange{end, next.Start})
		}
		end = max(end, next.End)
	}
	// No commit can refer to a gap again, so only the tail needs the mutex.
	if isUnchanged, err := a.discardTail(name, end); !isUnchanged || err != nil || len(gaps) == 0 {
		return err
	}
	return a.volume.DiscardRanges(name, gaps)
}

func (a *Archive) discardTail(name string, start int64) (isUnchanged bool, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case !a.transaction.trimmedSegments[name]:
		return false, nil
	case start == 0:
		delete(a.verifiedLengths, name)
		a.transaction.removedSegments = append(a.transaction.removedSegments, name)
		return true, a.volume.RemoveSegment(name)
	default:
		return true, a.volume.DiscardRanges(name, []ByteRange{{start, math.MaxInt64}})
	}
}
