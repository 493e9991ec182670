package overlay

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A server pushes each new record once to each neighbor. Whatever the ring size and the churn, it
// sends at most neighborCount*maxPushDatagrams datagrams per pushInterval.
const (
	neighborCount    = 4
	pushInterval     = 25 * time.Millisecond
	maxPushDatagrams = 4
	// maxNeighborCandidates bounds how many down servers the search for one neighbor watches, so
	// that an isolated server does not dial the whole ring.
	maxNeighborCandidates = 4
	// updateOverhead and recordOverhead bound the encoding of an OverlayUpdate around its records.
	updateOverhead = 8
	recordOverhead = 3
)

type gossipState struct {
	neighbors []wire.ID
	// neighborCandidates holds the neighbors and the down servers that precede them. All are watched.
	neighborCandidates []wire.ID
	areNeighborsStale  bool
	// The queues hold each member and each range at most once.
	memberQueue       []*memberEntry
	rangeQueue        []wire.RangeID
	isRangeQueued     map[wire.RangeID]bool
	pushTimer         *clock.Timer
	nextPushAt        clock.Time
	nextAntiEntropyAt clock.Time
	antiEntropyRound  int
}

func (o *Overlay) initializeGossip() {
	o.isRangeQueued = map[wire.RangeID]bool{}
	o.pushTimer = o.env.Scheduler.NewTimer(o.pushRecords)
}

// selectNeighbors chooses the successor by Node-ID, which connects the graph and gives every server
// a watcher, and the successors of fixed pseudorandom positions, which keep the diameter logarithmic.
func (o *Overlay) selectNeighbors() {
	if !o.areNeighborsStale {
		return
	}
	previous := o.neighborCandidates
	o.neighbors, o.neighborCandidates, o.areNeighborsStale = nil, nil, false
	isEligible := func(entry *memberEntry) bool {
		isInService := entry.State != StateLeft && !entry.IsFailed
		return entry != o.self && isInService && !slices.Contains(o.neighborCandidates, entry.ID)
	}
	o.addNeighbor(o.ring.listFollowing(o.self.ID, maxNeighborCandidates, isEligible))
	for index := uint64(1); index < neighborCount; index++ {
		o.addNeighbor(o.ring.findSuccessors(hashValues(getPosition(&o.self.ID), index),
			maxNeighborCandidates, isEligible))
	}
	for _, id := range previous {
		o.Unwatch(id)
	}
}

// addNeighbor watches the candidates up to the first that is alive, which becomes a neighbor.
func (o *Overlay) addNeighbor(candidates []*memberEntry) {
	for _, entry := range candidates {
		o.neighborCandidates = append(o.neighborCandidates, entry.ID)
		o.Watch(entry.ID)
		if o.IsAlive(entry.ID) {
			o.neighbors = append(o.neighbors, entry.ID)
			return
		}
	}
}

// ListNeighbors returns the gossip neighbors. The caller must not keep or modify the result.
func (o *Overlay) ListNeighbors() []wire.ID { return o.neighbors }

// SendToNeighbors sends message to the gossip neighbors. If each server passes it on once, all receive it.
func (o *Overlay) SendToNeighbors(kind wire.Kind, message proto.Message) {
	o.selectNeighbors()
	for _, id := range o.neighbors {
		o.SendProto(id, kind, message)
	}
}

func (o *Overlay) queueMember(entry *memberEntry) {
	if !entry.isQueued {
		entry.isQueued = true
		o.memberQueue = append(o.memberQueue, entry)
		o.schedulePush()
	}
}

func (o *Overlay) queueRange(rangeID wire.RangeID) {
	if !o.isRangeQueued[rangeID] {
		o.isRangeQueued[rangeID] = true
		o.rangeQueue = append(o.rangeQueue, rangeID)
		o.schedulePush()
	}
}

func (o *Overlay) schedulePush() {
	o.pushTimer.ResetIfEarlier(max(o.nextPushAt, o.env.Scheduler.Now()))
}

func (o *Overlay) pushRecords() {
	o.selectNeighbors()
	o.nextPushAt = o.env.Scheduler.Now().Add(pushInterval)
	for range maxPushDatagrams {
		update := o.dequeueUpdate()
		for _, id := range o.neighbors {
			o.stats.RecordsSent += uint64(len(update.Members) + len(update.Ranges))
			o.SendProto(id, wire.KindOverlayUpdate, update)
		}
		if len(o.memberQueue)+len(o.rangeQueue) == 0 {
			return
		}
	}
	o.schedulePush()
}

// dequeueUpdate removes as many queued records as fit into one datagram, members first.
func (o *Overlay) dequeueUpdate() *wire.OverlayUpdate {
	update, size := o.newUpdate(), updateOverhead
	reserveSpace := func(record proto.Message) bool {
		isFirst := size == updateOverhead
		size += proto.Size(record) + recordOverhead
		return isFirst || size <= transport.MaxUnfragmentedSize
	}
	for ; len(o.memberQueue) > 0; o.memberQueue = o.memberQueue[1:] {
		record := encodeMember(o.memberQueue[0])
		if !reserveSpace(record) {
			return update
		}
		o.memberQueue[0].isQueued = false
		update.Members = append(update.Members, record)
	}
	for ; len(o.rangeQueue) > 0; o.rangeQueue = o.rangeQueue[1:] {
		record := o.getDescriptor(o.rangeQueue[0]).Encode()
		if !reserveSpace(record) {
			return update
		}
		delete(o.isRangeQueued, o.rangeQueue[0])
		update.Ranges = append(update.Ranges, record)
	}
	return update
}

func (o *Overlay) newUpdate() *wire.OverlayUpdate {
	return &wire.OverlayUpdate{RangeCount: uint32(o.config.RangeCount)}
}

func (o *Overlay) sendMember(session *transport.Session, entry *memberEntry) {
	update := o.newUpdate()
	update.Members = []*wire.OverlayMember{encodeMember(entry)}
	o.sendUpdate(session, update)
}

func (o *Overlay) sendUpdate(session *transport.Session, update *wire.OverlayUpdate) {
	o.stats.RecordsSent += uint64(len(update.Members) + len(update.Ranges))
	session.SendProto(wire.KindOverlayUpdate, update)
}

// handleUpdate merges records and forwards the new ones, except those of a join reply, which the
// rest of the ring already has.
func (o *Overlay) handleUpdate(session *transport.Session, update *wire.OverlayUpdate) {
	if !o.checkRangeCount(session, update.RangeCount) {
		return
	}
	for _, record := range update.Members {
		member, isValid := decodeMember(record)
		if !isValid {
			o.endpoint.CountDrop(transport.DropMalformed)
		} else if member.ID == session.Peer().ID && !o.admitAnnouncement(session, member) {
			return
		} else if entry := o.mergeMember(member, record.IsReportedFailed); entry != nil && !update.IsJoinReply {
			o.queueMember(entry)
		}
		if sender := o.members[session.Peer().ID]; sender != nil && record.Name == sender.Name {
			o.reportDrainRequest(session, sender, member.DrainRequest)
		}
	}
	for _, record := range update.Ranges {
		if descriptor, isValid := DecodeDescriptor(record); !isValid {
			o.endpoint.CountDrop(transport.DropMalformed)
		} else if o.mergeDescriptor(descriptor) && !update.IsJoinReply {
			o.queueRange(descriptor.ID)
		}
	}
	if update.IsJoinReply {
		o.completeJoin()
	}
}
