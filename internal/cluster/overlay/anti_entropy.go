package overlay

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	antiEntropyInterval = time.Second
	// maxRepairBuckets bounds one repair, separately for members and ranges: about 40 kB in all
	// with 1,000 servers and 4,096 ranges. Smaller tables are repaired in one exchange.
	maxRepairBuckets = 12
	minRepairRecords = 256
	// Every mergeRoundInterval rounds, the partner is a failed server. That merges the rings that
	// a partition beyond the hold-down period leaves.
	mergeRoundInterval = 2
)

// runAntiEntropy starts an exchange that repairs what the pushes lost. Between servers that agree
// it costs one small datagram.
func (o *Overlay) runAntiEntropy() {
	if o.env.Scheduler.Now() < o.nextAntiEntropyAt {
		return
	}
	o.nextAntiEntropyAt = o.env.Scheduler.Now().Add(antiEntropyInterval)
	o.antiEntropyRound++
	if len(o.neighbors) > 0 {
		o.startExchange(o.neighbors[o.antiEntropyRound%len(o.neighbors)])
	}
	if o.antiEntropyRound%mergeRoundInterval == 0 {
		isFailed := func(entry *memberEntry) bool { return entry.IsFailed && entry.State != StateLeft }
		for _, entry := range o.ring.findSuccessors(o.env.Random.Uint64(), 1, isFailed) {
			o.startExchange(entry.ID)
		}
	}
}

func (o *Overlay) startExchange(partner wire.ID) {
	o.SendProto(partner, wire.KindOverlayDigest, o.newDigest())
}

func (o *Overlay) newDigest() *wire.OverlayDigest {
	o.stats.DigestsSent++
	return &wire.OverlayDigest{RangeCount: uint32(o.config.RangeCount), RootHash: o.digest.root}
}

func (o *Overlay) newBucketDigest() *wire.OverlayDigest {
	message := o.newDigest()
	message.BucketHashes = o.digest.buckets[:]
	return message
}

func (o *Overlay) handleDigest(session *transport.Session, message *wire.OverlayDigest) {
	if !o.checkRangeCount(session, message.RangeCount) || (message.RootHash == o.digest.root && !message.IsJoin) {
		return
	}
	switch len(message.BucketHashes) {
	case 0:
		reply := o.newBucketDigest()
		reply.IsReplyRequested = true
		session.SendProto(wire.KindOverlayDigest, reply)
	case bucketCount:
		o.sendUpdate(session, o.buildRepair(message))
		if message.IsReplyRequested {
			session.SendProto(wire.KindOverlayDigest, o.newBucketDigest())
		}
	default:
		o.endpoint.CountDrop(transport.DropMalformed)
	}
}

// buildRepair returns the records of buckets that differ from the peer's.
func (o *Overlay) buildRepair(peer *wire.OverlayDigest) *wire.OverlayUpdate {
	var isSelected [bucketCount]bool
	selectBuckets := func(first, count, recordCount int) {
		limit := max(maxRepairBuckets, count*minRepairRecords/recordCount)
		start := o.env.Random.IntN(count)
		for offset := 0; offset < count && (limit > 0 || peer.IsJoin); offset++ {
			if bucket := first + (start+offset)%count; peer.BucketHashes[bucket] != o.digest.buckets[bucket] {
				isSelected[bucket] = true
				limit--
			}
		}
	}
	selectBuckets(0, memberBucketCount, len(o.ring))
	selectBuckets(memberBucketCount, rangeBucketCount, len(o.descriptors))

	update := o.newUpdate()
	update.IsJoinReply = peer.IsJoin && o.canAdmit()
	for _, entry := range o.ring {
		if isSelected[getMemberBucket(entry.ID)] {
			update.Members = append(update.Members, encodeMember(entry))
		}
	}
	for descriptor := range o.iterateDescriptors {
		if isSelected[getRangeBucket(descriptor.ID)] {
			update.Ranges = append(update.Ranges, descriptor.Encode())
		}
	}
	return update
}
