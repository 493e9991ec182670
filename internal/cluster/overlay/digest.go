package overlay

import "ringtalk/internal/base/wire"

// The hashes of all buckets fit into one datagram.
const (
	memberBucketCount = 64
	rangeBucketCount  = 176
	bucketCount       = memberBucketCount + rangeBucketCount
)

// digest summarizes the member records and range descriptors as XORs of their hashes.
type digest struct {
	root    uint64
	buckets [bucketCount]uint32
}

// replace accounts for a changed record. The hash of an absent record is zero.
func (d *digest) replace(bucket int, oldHash, newHash uint64) {
	d.root ^= oldHash ^ newHash
	d.buckets[bucket] ^= uint32(oldHash ^ newHash)
}

func getMemberBucket(id wire.ID) int { return int(id[0]) % memberBucketCount }

func getRangeBucket(id wire.RangeID) int { return memberBucketCount + int(id)%rangeBucketCount }

func hashValues(values ...uint64) uint64 {
	hash := uint64(len(values))
	for _, value := range values {
		hash = mixBits(mixBits(hash) + value)
	}
	return hash
}

// hashMember covers a fixed set of fields, so servers of different releases agree on the digest
// even if one of them discards a field that it does not know.
func hashMember(member Member, isReportedFailed bool) uint64 {
	return hashValues(getPosition(&member.ID), member.Version, member.BootID, uint64(member.State),
		uint64(compareBool(isReportedFailed, false)))
}

// updateDigest covers a drain request only while the record contradicts it. Anti-entropy then spreads the request until
// its server has followed it, and otherwise the digest equals that of protocol version 3.
func (o *Overlay) updateDigest(entry *memberEntry) {
	hash := hashMember(entry.Member, entry.isReportedFailed())
	if entry.contradictsDrainRequest() {
		hash = hashValues(hash, entry.DrainRequest.Version)
	}
	o.digest.replace(getMemberBucket(entry.ID), entry.hash, hash)
	entry.hash = hash
}

func hashDescriptor(descriptor RangeDescriptor) uint64 {
	if len(descriptor.Replicas) == 0 {
		return 0
	}
	var replicaSum uint64
	for _, replica := range descriptor.Replicas {
		replicaSum += mixBits(getPosition(&replica.Server) + uint64(compareBool(replica.IsLearner, false)))
	}
	return hashValues(uint64(descriptor.ID), descriptor.Generation, descriptor.ConfigIndex, descriptor.Term,
		getPosition(&descriptor.Leader), replicaSum)
}
