package revocation

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// After a restore of the list's range, the difference between two revisions is the whole list, although both servers
// have nearly all of it, and the older one is cut off until it has caught up. So a long difference omits the buckets
// whose digests agree.

const (
	// A difference is long above minLongDifference entries, and above the list's length over longDifferenceDivisor.
	minLongDifference     = 256
	longDifferenceDivisor = 8
	// With entriesPerBucket, the digests are about 1% of the list's size.
	entriesPerBucket = 32
	maxBucketCount   = 1 << 14
)

func (l *List) isLongDifference(list *wire.RevocationList) bool {
	return len(list.Revocations) > max(minLongDifference, len(l.entries)/longDifferenceDivisor)
}

func (l *List) chooseBucketCount() uint32 {
	return min(uint32(1)<<bits.Len(uint(len(l.entries)/entriesPerBucket)), maxBucketCount)
}

func findBucket(id wire.ID, bucketCount int) int {
	return int(binary.BigEndian.Uint32(id[:]) % uint32(bucketCount))
}

// getDigests returns the digests of bucketCount buckets, which are never zero. They ignore ListVersion.
func (l *List) getDigests(bucketCount int) []uint64 {
	if len(l.digests) == bucketCount {
		return l.digests
	}
	l.digests = slices.Repeat([]uint64{1}, bucketCount)
	var fields []byte
	for id, entry := range l.entries {
		fields = append(append(fields[:0], entry.Role...), id[:]...)
		for _, number := range []int64{int64(entry.Version), entry.MinIssuedAtS, entry.ExpiresAtMs, entry.RevokedAtMs} {
			fields = binary.BigEndian.AppendUint64(fields, uint64(number))
		}
		// The changes of two FNV hashes can cancel in a sum.
		hash := sha256.Sum256(fields)
		l.digests[findBucket(id, bucketCount)] += binary.BigEndian.Uint64(hash[:]) << 1
	}
	return l.digests
}

// omitEqualBuckets removes from list the entries that a server with peerDigests has.
func (l *List) omitEqualBuckets(list *wire.RevocationList, peerDigests []uint64) {
	list.OmittedDigests = make([]uint64, len(peerDigests))
	for bucket, digest := range l.getDigests(len(peerDigests)) {
		if digest == peerDigests[bucket] {
			list.OmittedDigests[bucket] = digest
		}
	}
	list.Revocations = slices.DeleteFunc(list.Revocations, func(entry *wire.Revocation) bool {
		return isOmitted(list, wire.HandsetID(entry.Handset))
	})
	var unlistedBits big.Int
	for index, id := range l.listOmittedIDs(list) {
		if l.entries[id].ListVersion == 0 {
			unlistedBits.SetBit(&unlistedBits, index, 1)
		}
	}
	list.OmittedUnlistedBits = unlistedBits.Bytes()
}

func (l *List) listOmittedIDs(list *wire.RevocationList) []wire.ID {
	if len(list.OmittedDigests) == 0 {
		return nil
	}
	return slices.DeleteFunc(wire.SortedIDs(l.entries), func(id wire.ID) bool { return !isOmitted(list, id) })
}

func isOmitted(list *wire.RevocationList, id wire.ID) bool {
	return len(list.OmittedDigests) > 0 && list.OmittedDigests[findBucket(id, len(list.OmittedDigests))] != 0
}

// hasOmittedBuckets reports whether l still has the entries that list omits.
func (l *List) hasOmittedBuckets(list *wire.RevocationList) bool {
	return len(list.OmittedDigests) == 0 || slices.EqualFunc(list.OmittedDigests, l.getDigests(len(list.OmittedDigests)),
		func(omitted, own uint64) bool { return omitted == 0 || omitted == own })
}

// resetListVersions prepares the entries for a later list that is complete or omits buckets. An omitted entry that is
// listed gets the highest ListVersion that it can have, so that no difference lacks it.
func (l *List) resetListVersions(list *wire.RevocationList) {
	for id, entry := range l.entries {
		if list.BaseVersion == 0 && !isOmitted(list, id) {
			l.entries[id] = copyWithListVersion(entry, 0)
		}
	}
	unlistedBits := new(big.Int).SetBytes(list.OmittedUnlistedBits)
	for index, id := range l.listOmittedIDs(list) {
		listVersion := list.Revision.GetVersion()
		if unlistedBits.Bit(index) == 1 {
			listVersion = 0
		}
		l.entries[id] = copyWithListVersion(l.entries[id], listVersion)
	}
}

func copyWithListVersion(entry *wire.Revocation, listVersion uint64) *wire.Revocation {
	copied := proto.CloneOf(entry)
	copied.ListVersion = listVersion
	return copied
}
