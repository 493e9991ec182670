package archive

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// formatVersion is the version of the keys, their values and the segments.
const formatVersion = 1

// The first byte of each key. Integers are big-endian, and times are Unix milliseconds.
const (
	formatPrefix  = 'f' // -> formatVersion
	burstPrefix   = 'b' // group token -> BurstRecord
	partnerPrefix = 'p' // partner group token
	searchPrefix  = 's' // scope position
	receiptPrefix = 'r' // group handset token type -> Receipt
	statePrefix   = 'j' // group handset time type -> Receipt
	expiryPrefix  = 'x' // time key
)

const (
	// PositionSize is the length of the result of EncodePosition, in bytes.
	PositionSize = 8 + burstIDSize

	burstIDSize     = wire.IDSize + 8
	scopeSize       = 12
	expiryKeyPrefix = 1 + 8

	segmentNamePrefix = "expires-"
)

// EncodePosition returns a value whose byte order is the order of a search: by start, group and token.
func EncodePosition(startedAtMillis int64, group wire.ID, token uint64) []byte {
	return slices.Concat(encodeNumber(max(startedAtMillis, 0)), group[:], encodeNumber(token))
}

// GetPosition returns the position of a burst.
func GetPosition(info *wire.BurstInfo) []byte {
	return EncodePosition(info.StartedAtMs, wire.GroupID(info.Group), info.Token)
}

func encodeNumber[Number int64 | uint64](value Number) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(value))
}

func buildKey(prefix byte, parts ...[]byte) []byte {
	key := append(make([]byte, 0, 64), prefix)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// getPrefixEnd returns a key that follows every key of the index which starts with prefix.
func getPrefixEnd(prefix []byte) []byte {
	const maxKeySize = 80
	return append(slices.Clone(prefix), slices.Repeat([]byte{math.MaxUint8}, maxKeySize)...)
}

func buildBurstKey(group wire.ID, token uint64) []byte {
	return buildKey(burstPrefix, group[:], encodeNumber(token))
}

// buildScope identifies the bursts of one group and talker. An empty name matches all.
func buildScope(group, talker string) []byte {
	scope := wire.HashID("recordings of "+group, talker)
	return scope[:scopeSize]
}

func buildExpiryKey(expiresAtMillis int64, key []byte) []byte {
	return buildKey(expiryPrefix, encodeNumber(expiresAtMillis), key)
}

// listIndexKeys returns the keys that refer to record.
func listIndexKeys(record *wire.BurstRecord) [][]byte {
	info := record.Info
	burstKey := buildBurstKey(wire.GroupID(info.Group), info.Token)
	keys := [][]byte{buildExpiryKey(info.ExpiresAtMs, burstKey)}
	if record.AudioSize == 0 {
		return keys
	}
	partner, position := wire.ParseID(record.Partner), GetPosition(info)
	keys = append(keys, buildKey(partnerPrefix, partner[:], burstKey[1:]))
	for _, group := range []string{"", info.Group} {
		for _, talker := range []string{"", info.Talker} {
			keys = append(keys, buildKey(searchPrefix, buildScope(group, talker), position))
		}
	}
	return keys
}

// formatSegmentName names the segment of the audio that expires within one hour. Names sort by time.
func formatSegmentName(expiresAtMillis int64) string {
	return segmentNamePrefix + time.UnixMilli(expiresAtMillis).UTC().Format("2006-01-02T15") + ".audio"
}
