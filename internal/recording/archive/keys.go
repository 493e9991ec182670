package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// formatVersion is the version of the keys, their values and the segments. migration.go converts version 1.
// An index keeps unpinnedFormatVersion until it has a pin, whose segment an earlier release would delete, and at most
// pinnedFormatVersion until it has a report with a part, which an earlier release would not read.
const (
	formatVersion         = 4
	pinnedFormatVersion   = 3
	unpinnedFormatVersion = 2
)

// The first byte of each key. Integers are big-endian, and times are Unix milliseconds.
const (
	formatPrefix = 'f' // -> formatVersion
	burstPrefix  = 'b' // group token -> ArchiveRecord
	reportPrefix = 'h' // group token [part] -> ArchiveRecord
	statesPrefix = 't' // group hour [part] -> ArchiveRecord
	searchPrefix = 's' // scope position
	expiryPrefix = 'x' // time record key -> partner fingerprint
	digestPrefix = 'd' // partner hour -> digest
	pinPrefix    = 'g' // hour segment -> digest without fingerprints
	// Earlier releases ignore these keys.
	awaitedPrefix = 'a' // -> server IDs
	clockPrefix   = 'c' // -> Write.ClockCorrections
	erasedPrefix  = 'w' // -> AwaitedPeers.IsErased
	lineagePrefix = 'l' // -> AwaitedPeers.Lineage
	failedPrefix  = 'v' // -> server ID and record version of each failed peer
	expiredPrefix = 'e' // -> expiredBounds
	scopesPrefix  = 'k' // -> the key from which AddMissingScopes continues
	outagePrefix  = 'o' // -> Write.Outages
	lengthPrefix  = 'z' // segment -> the length of its file, had it never been truncated
)

const (
	// PositionSize is the length of the result of EncodePosition, in bytes.
	PositionSize = numberSize + burstIDSize
	// HourMillis is the period of expiry times that share a segment and a digest.
	HourMillis = int64(time.Hour / time.Millisecond)
	// SecondMillis is the period of the digests within an hour.
	SecondMillis = int64(time.Second / time.Millisecond)

	numberSize      = 8
	burstIDSize     = wire.IDSize + numberSize
	scopeSize       = 12
	expiryKeyPrefix = 1 + numberSize

	segmentNamePrefix = "expires-"
)

// recordKey is the key of an ArchiveRecord.
type recordKey string

func newRecordKey(prefix byte, group wire.ID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(buildKey(prefix, group[:]), number)
}

func getRecordKey(record *wire.ArchiveRecord) recordKey {
	var key []byte
	switch group, report := GetGroup(record), record.Report; {
	case report == nil:
		key = newRecordKey(burstPrefix, group, record.Info.Token)
	case report.Token != 0:
		key = newRecordKey(reportPrefix, group, report.Token)
	default:
		key = newRecordKey(statesPrefix, group, uint64(report.HourAtMs))
	}
	if part := record.Report.GetPart(); part != 0 {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return recordKey(key)
}

// GetGroup returns the group of record.
func GetGroup(record *wire.ArchiveRecord) wire.ID {
	if record.Report != nil {
		return wire.ParseID(record.Report.Group)
	}
	return wire.GroupID(record.Info.Group)
}

// GetExpiry returns when record expires, or zero if it is nil.
func GetExpiry(record *wire.ArchiveRecord) int64 {
	return max(record.GetInfo().GetExpiresAtMs(), record.GetReport().GetExpiresAtMs())
}

// TruncateToHour returns the start of the hour of a time.
func TruncateToHour(millis int64) int64 { return millis - millis%HourMillis }

// computeFingerprint returns a value that is equal for two copies only if neither has more than the other.
func computeFingerprint(key recordKey, record *wire.ArchiveRecord) uint64 {
	info := record.GetInfo()
	content := append(make([]byte, 0, 64), key...)
	content = binary.BigEndian.AppendUint64(content, uint64(GetExpiry(record)))
	content = binary.BigEndian.AppendUint32(content, info.GetPresentFrameCount())
	content = binary.BigEndian.AppendUint32(content, wire.ComputeAudioChecksum(record.GetReport().GetReceipts()))
	if info.GetIsFinal() {
		content = append(content, 1)
	}
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}

// EncodePosition returns a value whose byte order is the order of a search: by start, group and token.
func EncodePosition(startedAtMillis int64, group wire.ID, token uint64) []byte {
	return slices.Concat(encodeNumber(max(startedAtMillis, 0)), group[:], encodeNumber(token))
}

// GetPosition returns the position of a burst.
func GetPosition(info *wire.BurstInfo) []byte {
	return EncodePosition(info.StartedAtMs, wire.GroupID(info.Group), info.Token)
}

func encodeNumber[Number int64 | uint64](value Number) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, numberSize), uint64(value))
}

func buildKey(prefix byte, parts ...[]byte) []byte {
	key := append(make([]byte, 0, 1+scopeSize+PositionSize), prefix)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// getPrefixEnd returns a key that follows every key of the index which starts with prefix.
func getPrefixEnd(prefix []byte) []byte {
	const maxKeySize = 80
	return slices.Concat(prefix, slices.Repeat([]byte{math.MaxUint8}, maxKeySize))
}

// buildScope identifies the bursts of one group and talker. An empty name matches all.
func buildScope(group, talker string) [scopeSize]byte {
	scope := wire.HashID("recordings of "+group, talker)
	return [scopeSize]byte(scope[:])
}

// buildMessageScope is buildScope for the voice messages alone.
func buildMessageScope(group, talker string) [scopeSize]byte {
	scope := wire.HashID("voice messages of "+group, talker)
	return [scopeSize]byte(scope[:])
}

// buildEmptyScope is buildScope for the bursts of isAwaitingAudio.
func buildEmptyScope(group, talker string) [scopeSize]byte {
	scope := wire.HashID("empty bursts of "+group, talker)
	return [scopeSize]byte(scope[:])
}

// isAwaitingAudio reports whether record is a burst without audio, which its talker may still upload.
func isAwaitingAudio(record *wire.ArchiveRecord) bool {
	return record.GetInfo() != nil && record.AudioSize == 0 && !record.Info.IsComplete()
}

func buildExpiryKey(expiresAtMillis int64, key []byte) []byte {
	return buildKey(expiryPrefix, encodeNumber(expiresAtMillis), key)
}

// appendSearchChanges sets the keys by which a search finds record to value.
func appendSearchChanges(changes []Change, record *wire.ArchiveRecord, value []byte) []Change {
	addKeys := func(build func(group, talker string) [scopeSize]byte) {
		position := GetPosition(record.Info)
		for _, group := range []string{"", record.Info.Group} {
			for _, talker := range []string{"", record.Info.Talker} {
				scope := build(group, talker)
				changes = append(changes, Change{buildKey(searchPrefix, scope[:], position), value})
			}
		}
	}
	if isAwaitingAudio(record) {
		addKeys(buildEmptyScope)
	} else if record.GetAudioSize() > 0 {
		if addKeys(buildScope); record.Info.IsVoiceMessage() {
			addKeys(buildMessageScope)
		}
	}
	return changes
}

// formatSegmentName names the segment of the audio that expires within one hour. Names sort by time.
func formatSegmentName(expiresAtMillis int64) string {
	return segmentNamePrefix + time.UnixMilli(expiresAtMillis).UTC().Format("2006-01-02T15") + ".audio"
}
