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
// sends at most neighborCount*maxPushDatagrams datagrams per pushInterval, apart from role changes.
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

// The loss of a site suspends a voter of every range, and its return promotes them all: four descriptors per range, of
// which none changes a route. Beyond maxPromptRoleChangeRate per second, such changes wait for rolePushInterval at each
// server, so that later ones replace them, and go to fewer neighbors. journal/time-breakdown.md has the measurements.
const (
	maxPromptRoleChangeRate = 32
	rolePushInterval        = 200 * time.Millisecond
	maxRolePushDatagrams    = 16
	// roleNeighborCount includes the successor, which connects the graph.
	roleNeighborCount = 2
)

type rangeQueue struct {
	ids      []wire.RangeID
	isQueued map[wire.RangeID]bool
}

func (q *rangeQueue) add(rangeID wire.RangeID) {
	if !q.isQueued[rangeID] {
		q.isQueued[rangeID], q.ids = true, append(q.ids, rangeID)
	}
}

type gossipState struct {
	neighbors []wire.ID
	// neighborCandidates holds the neighbors and the down servers that precede them. All are watched.
	neighborCandidates []wire.ID
	areNeighborsStale  bool
	// The queues hold each member and each range at most once.
	memberQueue           []*memberEntry
	rangeQueue, roleQueue rangeQueue
	promptRoleChanges     clock.WindowLimit
	rolePushTimer         *clock.Timer
	pushTimer             *clock.Timer
	nextPushAt            clock.Time
	nextAntiEntropyAt     clock.Time
	antiEntropyRound      int
}

func (o *Overlay) initializeGossip() {
	o.rangeQueue.isQueued, o.roleQueue.isQueued = map[wire.RangeID]bool{}, map[wire.RangeID]bool{}
	o.rolePushTimer = o.env.Scheduler.NewTimer(o.pushRoleChanges)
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

// queueRange pushes the descriptor of a range that has replaced previous.
func (o *Overlay) queueRange(previous RangeDescriptor, rangeID wire.RangeID) {
	now := o.env.Scheduler.Now()
	if o.getDescriptor(rangeID).changesOnlyRoles(previous) && !o.promptRoleChanges.TryAdd(now, 1, maxPromptRoleChangeRate) {
		o.roleQueue.add(rangeID)
		o.rolePushTimer.ResetIfEarlier(now.Add(rolePushInterval))
		return
	}
	o.rangeQueue.add(rangeID)
	o.schedulePush()
}

func (o *Overlay) schedulePush() {
	o.pushTimer.ResetIfEarlier(max(o.nextPushAt, o.env.Scheduler.Now()))
}

func (o *Overlay) pushRecords() {
	o.nextPushAt = o.env.Scheduler.Now().Add(pushInterval)
	if !o.pushQueues(&o.memberQueue, &o.rangeQueue, neighborCount, maxPushDatagrams) {
		o.schedulePush()
	}
}

func (o *Overlay) pushRoleChanges() {
	if !o.pushQueues(new([]*memberEntry), &o.roleQueue, roleNeighborCount, maxRolePushDatagrams) {
		o.rolePushTimer.ResetAfter(rolePushInterval)
	}
}

// pushQueues sends up to datagramCount datagrams to each of the first receiverCount neighbors, and reports whether
// the queues are empty.
func (o *Overlay) pushQueues(members *[]*memberEntry, ranges *rangeQueue, receiverCount, datagramCount int) bool {
	o.selectNeighbors()
	for range datagramCount {
		update := o.dequeueUpdate(members, ranges)
		for _, id := range o.neighbors[:min(receiverCount, len(o.neighbors))] {
			o.stats.RecordsSent += uint64(len(update.Members) + len(update.Ranges))
			o.SendProto(id, wire.KindOverlayUpdate, update)
		}
		if len(*members)+len(ranges.ids) == 0 {
			return true
		}
	}
	return false
}

// dequeueUpdate removes as many queued records as fit into one datagram, members first.
func (o *Overlay) dequeueUpdate(members *[]*memberEntry, ranges *rangeQueue) *wire.OverlayUpdate {
	update, size := o.newUpdate(), updateOverhead
	reserveSpace := func(record proto.Message) bool {
		isFirst := size == updateOverhead
		size += proto.Size(record) + recordOverhead
		return isFirst || size <= transport.MaxUnfragmentedSize
	}
	for ; len(*members) > 0; *members = (*members)[1:] {
		record := encodeMember((*members)[0])
		if !reserveSpace(record) {
			return update
		}
		(*members)[0].isQueued = false
		update.Members = append(update.Members, record)
	}
	for ; len(ranges.ids) > 0; ranges.ids = ranges.ids[1:] {
		record := o.getDescriptor(ranges.ids[0]).Encode()
		if !reserveSpace(record) {
			return update
		}
		delete(ranges.isQueued, ranges.ids[0])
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
		if sender := o.members[session.Peer().ID]; sender != nil && record.Name == sender.Name &&
			sender.DrainRequest.isAfter(member.DrainRequest) {
			o.sendMember(session, sender)
		}
	}
	for _, record := range update.Ranges {
		if descriptor, isValid := DecodeDescriptor(record); !isValid {
			o.endpoint.CountDrop(transport.DropMalformed)
		} else if previous := o.getDescriptor(descriptor.ID); o.mergeDescriptor(descriptor) && !update.IsJoinReply {
			o.queueRange(previous, descriptor.ID)
		}
	}
	if update.IsJoinReply {
		o.completeJoin()
	}
}
