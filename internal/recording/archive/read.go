package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// ErrDamaged means that the audio of a burst is unreadable or fails its checksum.
var ErrDamaged = errors.New("the stored audio is damaged")

// readRecord returns nil if key is absent.
func readRecord(volume Volume, key []byte) (*wire.ArchiveRecord, error) {
	value, err := volume.Get(key)
	if err != nil || value == nil {
		return nil, err
	}
	return decodeRecord(value)
}

func decodeRecord(value []byte) (*wire.ArchiveRecord, error) {
	record := &wire.ArchiveRecord{}
	if err := proto.Unmarshal(value, record); err != nil || (record.Info == nil) == (record.Report == nil) {
		return nil, fmt.Errorf("index entry of %d bytes is neither a burst nor a report", len(value))
	}
	return record, nil
}

func readAudio(volume Volume, record *wire.ArchiveRecord) ([]byte, error) {
	if record.AudioSize == 0 {
		return nil, nil
	}
	audio, err := volume.ReadSegment(record.Segment, record.AudioOffset, int(record.AudioSize))
	if err == nil && wire.ComputeAudioChecksum(audio) != record.AudioChecksum {
		err = ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("segment %s at offset %d: %w", record.Segment, record.AudioOffset, err)
	}
	return audio, nil
}

// scanRecords visits the records with lower <= key < upper until visit returns false.
func (a *Archive) scanRecords(lower, upper []byte, order Order, visit func(*wire.ArchiveRecord) bool) (err error) {
	scanErr := a.volume.Scan(lower, upper, order, func(_, value []byte) bool {
		var record *wire.ArchiveRecord
		record, err = decodeRecord(value)
		return err == nil && visit(record)
	})
	return cmp.Or(err, scanErr)
}

// Lookup returns the newest limit bursts that match query.
func (a *Archive) Lookup(query *wire.ArchiveCall_Lookup, limit int, now int64) (bursts []*wire.BurstInfo, err error) {
	group := wire.ParseID(query.Group)
	after, last := newRecordKey(burstPrefix, group, query.AfterToken), newRecordKey(burstPrefix, group, query.LastToken)
	lower := getPrefixEnd(after)
	upper := getPrefixEnd(last)
	err = a.scanRecords(lower, upper, Descending, func(record *wire.ArchiveRecord) bool {
		if record.Info.ExpiresAtMs > now {
			bursts = append(bursts, record.Info)
		}
		return len(bursts) < limit
	})
	return bursts, err
}

// Read returns the record of a burst and its audio. Both are nil if the archive does not have it. With
// ErrDamaged it still returns the record.
func (a *Archive) Read(group wire.ID, token uint64, now int64) (*wire.ArchiveRecord, []byte, error) {
	key := newRecordKey(burstPrefix, group, token)
	record, err := readRecord(a.volume, key)
	if GetExpiry(record) <= now {
		return nil, nil, err
	}
	audio, err := readAudio(a.volume, record)
	return record, audio, err
}

// Search returns the bursts with audio that match query, newest first. Its cost depends only on query.Limit and the
// number of later voice messages. latestExpiry is the value of ArchiveResult.latest_expiry_ms.
func (a *Archive) Search(query *wire.ArchiveCall_Search, now int64) (bursts []*wire.BurstInfo, latestExpiry int64, err error) {
	removed, boundsErr := readExpiredBounds(a.volume)
	if removed.StartedAtMs >= query.FromMs {
		latestExpiry = removed.ExpiresAtMs
	}
	scanScope := func(scope [scopeSize]byte, first, before []byte, isMatch func(*wire.BurstInfo) bool) error {
		if len(bursts) >= int(query.Limit) || bytes.Compare(first, before) >= 0 {
			return nil
		}
		lower, upper := buildKey(searchPrefix, scope[:], first), buildKey(searchPrefix, scope[:], before)
		return a.volume.Scan(lower, upper, Descending, func(key, _ []byte) bool {
			var record *wire.ArchiveRecord
			switch record, err = readRecord(a.volume, buildKey(burstPrefix, key[len(key)-burstIDSize:])); {
			case !isMatch(record.GetInfo()):
			case GetExpiry(record) > now:
				bursts = append(bursts, record.Info)
			default:
				latestExpiry = max(latestExpiry, GetExpiry(record))
			}
			return err == nil && len(bursts) < int(query.Limit)
		})
	}
	messageScope := buildMessageScope(query.Group, query.Talker)
	cursor, cursorErr := a.readScopeCursor()
	if cursor != nil { // Until AddMissingScopes has finished, only the scope of all bursts has every message.
		messageScope = buildScope(query.Group, query.Talker)
	}
	scanErr := scanScope(messageScope, query.Before, query.MessagesBefore, func(info *wire.BurstInfo) bool {
		return info.IsVoiceMessage() && info.CapturedAtMs >= query.FromMs && info.CapturedAtMs <= query.CapturedToMs
	})
	if err == nil && scanErr == nil {
		scanErr = scanScope(buildScope(query.Group, query.Talker), encodeNumber(max(query.FromMs, 0)), query.Before,
			func(*wire.BurstInfo) bool { return true })
	}
	return bursts, latestExpiry, cmp.Or(boundsErr, cursorErr, err, scanErr)
}

// ListEmptyBursts returns the newest limit bursts of isAwaitingAudio that match query, in the period of found, which is
// the result of Search.
func (a *Archive) ListEmptyBursts(
	query *wire.ArchiveCall_Search, found []*wire.BurstInfo, limit int, now int64,
) (bursts []*wire.BurstInfo, err error) {
	scope, first := buildEmptyScope(query.Group, query.Talker), encodeNumber(max(query.FromMs, 0))
	if len(found) > 0 && len(found) >= int(query.Limit) {
		first = GetPosition(found[len(found)-1])
	}
	if bytes.Compare(first, query.Before) >= 0 {
		return nil, nil
	}
	lower, upper := buildKey(searchPrefix, scope[:], first), buildKey(searchPrefix, scope[:], query.Before)
	scanErr := a.volume.Scan(lower, upper, Descending, func(key, _ []byte) bool {
		var record *wire.ArchiveRecord
		record, err = readRecord(a.volume, buildKey(burstPrefix, key[len(key)-burstIDSize:]))
		if isAwaitingAudio(record) && GetExpiry(record) > now {
			bursts = append(bursts, record.Info)
		}
		return err == nil && len(bursts) < limit
	})
	return bursts, cmp.Or(err, scanErr)
}

// Selection selects records, expired or not.
type Selection struct {
	// Group, if not zero, selects all records of that group. The times and Partner then do not apply.
	Group wire.ID
	// The records expire at or after FromMs, and before ToMs.
	FromMs, ToMs int64
	// Partner, if not nil, selects the records in that server's digests.
	Partner *wire.ID
	// A page ends after MaxCount records or MaxBytes of audio. Cursor is nil for the first.
	MaxCount, MaxBytes int
	Cursor             []byte
}

func (a *Archive) scanExpiryKeys(selection Selection, visit func(key, value []byte) bool) error {
	cursor := selection.Cursor
	if cursor == nil {
		cursor = buildExpiryKey(selection.FromMs, nil)
	}
	return a.volume.Scan(cursor, buildExpiryKey(selection.ToMs, nil), Ascending, func(key, value []byte) bool {
		return selection.Partner != nil && !bytes.HasPrefix(value, selection.Partner[:]) || visit(key, value)
	})
}

// ListRecords returns one page of the selected records, and the cursor of the next page or nil.
func (a *Archive) ListRecords(selection Selection) (records []*wire.ArchiveRecord, next []byte, err error) {
	audioBytes := 0
	visit := func(key, _ []byte) bool {
		if len(records) == selection.MaxCount || audioBytes >= selection.MaxBytes {
			next = bytes.Clone(key)
			return false
		}
		var record *wire.ArchiveRecord
		if key[0] == expiryPrefix {
			key = key[expiryKeyPrefix:]
		}
		if record, err = readRecord(a.volume, key); record != nil {
			records, audioBytes = append(records, record), audioBytes+int(record.AudioSize)
		}
		return err == nil
	}
	if selection.Group.IsZero() {
		scanErr := a.scanExpiryKeys(selection, visit)
		return records, next, cmp.Or(err, scanErr)
	}
	for _, prefix := range []byte{burstPrefix, reportPrefix, statesPrefix} {
		lower := buildKey(prefix, selection.Group[:])
		upper := getPrefixEnd(lower)
		if bytes.Compare(selection.Cursor, lower) > 0 {
			lower = selection.Cursor
		}
		if scanErr := a.volume.Scan(lower, upper, Ascending, visit); next != nil || cmp.Or(err, scanErr) != nil {
			return records, next, cmp.Or(err, scanErr)
		}
	}
	return records, nil, nil
}

// ListIntervals returns, for each group with a record, the first and last token of its bursts and reports.
// Its cost depends only on the number of groups.
func (a *Archive) ListIntervals() (map[wire.ID]*wire.StoreInterval, error) {
	intervals := map[wire.ID]*wire.StoreInterval{}
	var err error
	findKey := func(lower, upper []byte, order Order) (found []byte) {
		err = errors.Join(err, a.volume.Scan(lower, upper, order, func(key, _ []byte) bool {
			found = bytes.Clone(key)
			return false
		}))
		return found
	}
	for _, prefix := range []byte{burstPrefix, reportPrefix, statesPrefix} {
		for first := findKey([]byte{prefix}, []byte{prefix + 1}, Ascending); first != nil; {
			group, groupEnd := wire.ID(first[1:]), getPrefixEnd(first[:1+wire.IDSize])
			intervals[group] = cmp.Or(intervals[group], &wire.StoreInterval{})
			for _, key := range [][]byte{first, findKey(first, groupEnd, Descending)} {
				if key != nil && prefix != statesPrefix {
					intervals[group].Include(binary.BigEndian.Uint64(key[1+wire.IDSize:]))
				}
				if key != nil && prefix == burstPrefix {
					intervals[group].LastBurstToken = binary.BigEndian.Uint64(key[1+wire.IDSize:])
				}
			}
			first = findKey(groupEnd, []byte{prefix + 1}, Ascending)
		}
	}
	return intervals, err
}
