package archive

import (
	"encoding/binary"

	"ringtalk/internal/base/wire"
)

// digest summarizes the records that have one partner and expire in one hour. Its fields are sums, so
// each commit updates it without reading the other records.
type digest struct{ FingerprintSum, RecordCount, AudioBytes int64 }

type digestKey struct {
	partner wire.ID
	hour    int64
}

// decodeDigest returns the zero digest for an absent value.
func decodeDigest(value []byte) (decoded digest) {
	_, _ = binary.Decode(value, binary.BigEndian, &decoded)
	return decoded
}

func (d digest) add(other digest) digest {
	d.FingerprintSum += other.FingerprintSum
	d.RecordCount += other.RecordCount
	d.AudioBytes += other.AudioBytes
	return d
}

// addToDigest adds record to its digest if sign is 1, and removes it if sign is -1.
func (t *transaction) addToDigest(key recordKey, record *wire.ArchiveRecord, sign int64) (fingerprint uint64) {
	fingerprint = computeFingerprint(key, record)
	changed := digestKey{getPartner(record), TruncateToHour(GetExpiry(record))}
	delta := digest{sign * int64(fingerprint), sign, sign * int64(record.AudioSize)}
	t.digestDeltas[changed] = t.digestDeltas[changed].add(delta)
	return fingerprint
}

func (t *transaction) updateDigests() error {
	for changed, delta := range t.digestDeltas {
		if err := t.updateSum(buildKey(digestPrefix, changed.partner[:], encodeNumber(changed.hour)), delta); err != nil {
			return err
		}
	}
	return nil
}

// updateSum adds delta to the value of key, and deletes the key with its last record.
func (t *transaction) updateSum(key []byte, delta digest) error {
	change := Change{Key: key}
	stored, err := t.volume.Get(key)
	if sum := decodeDigest(stored).add(delta); sum.RecordCount != 0 {
		change.Value, _ = binary.Append(nil, binary.BigEndian, sum) // Every field has a fixed size.
	}
	t.changes = append(t.changes, change)
	return err
}

// MeasurePartners returns, for each partner that a record names, the bytes of audio that are shared with it.
func (a *Archive) MeasurePartners() (audioBytes map[wire.ID]int64, err error) {
	audioBytes = map[wire.ID]int64{}
	err = a.volume.Scan([]byte{digestPrefix}, []byte{digestPrefix + 1}, Ascending, func(key, value []byte) bool {
		audioBytes[wire.ID(key[1:])] += decodeDigest(value).AudioBytes
		return true
	})
	return audioBytes, err
}

// ListDigests returns the digests of the records that name partner, by the start of their period of expiry.
// If hour is zero the periods are all hours, and otherwise the seconds of that hour.
func (a *Archive) ListDigests(partner wire.ID, hour int64) (digests map[int64]uint64, err error) {
	digests = map[int64]uint64{}
	if hour != 0 {
		selection := Selection{FromMs: hour, ToMs: hour + HourMillis, Partner: &partner}
		return digests, a.scanExpiryKeys(selection, func(key, value []byte) bool {
			expiresAt := int64(binary.BigEndian.Uint64(key[1:]))
			digests[expiresAt-expiresAt%SecondMillis] += binary.BigEndian.Uint64(value[wire.IDSize:])
			return true
		})
	}
	prefix := buildKey(digestPrefix, partner[:])
	return digests, a.volume.Scan(prefix, getPrefixEnd(prefix), Ascending, func(key, value []byte) bool {
		digests[int64(binary.BigEndian.Uint64(key[len(prefix):]))] = uint64(decodeDigest(value).FingerprintSum)
		return true
	})
}
