package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// anyReplica addresses a recovery query to whichever replica of the range a server has.
const anyReplica = maxCounter - 1

// sendEnvelope addresses and sends envelope. The transport coalesces the envelopes of all ranges
// for one server into shared datagrams.
func (r *Range) sendEnvelope(receiver member, envelope *wire.RangeEnvelope) {
	r.sendEnvelopeWithOptions(receiver, envelope, transport.SendOptions{})
}

func (r *Range) sendEnvelopeWithOptions(receiver member, envelope *wire.RangeEnvelope, options transport.SendOptions) {
	envelope.RangeId, envelope.FromReplica, envelope.ToReplica = uint32(r.id), r.replicaID, receiver.id
	if envelope.GetRaft() != nil {
		envelope.ClusterVersion = uint32(r.host.overlay.ClusterVersion())
	}
	r.host.stats.MessagesSent++
	r.host.overlay.SendProtoWithOptions(receiver.server, wire.KindRangeEnvelope, envelope, options)
}

func (r *Range) sendNotice(receiver member, notice wire.RangeNotice) {
	r.sendEnvelope(receiver, &wire.RangeEnvelope{Body: &wire.RangeEnvelope_Notice{Notice: notice}})
}

func (r *Range) broadcastNotice(notice wire.RangeNotice) {
	for _, m := range r.configuration.members {
		if m.id != r.replicaID {
			r.sendNotice(m, notice)
		}
	}
}

func (h *Host) handleEnvelope(server wire.ID, envelope *wire.RangeEnvelope) {
	rangeID, from, to := wire.RangeID(envelope.RangeId), envelope.FromReplica, envelope.ToReplica
	if !h.isValidRange(rangeID) || from == to || min(from, to) == 0 || max(from, to) >= maxCounter {
		h.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	if h.writer.isBacklogged() {
		h.endpoint.CountDrop(transport.DropOverloaded)
		return
	}
	h.overlay.RaiseClusterVersion(envelope.ClusterVersion)
	r := h.GetRange(rangeID)
	isForAny := to == anyReplica && envelope.GetRecoveryQuery() != nil
	if r == nil || (r.replicaID != to && !isForAny) {
		r = h.handleAbsentReplica(server, envelope)
	}
	if r != nil && r.admitSender(member{id: from, server: server}, envelope) {
		r.dispatchEnvelope(member{id: from, server: server}, envelope)
		r.processReady()
	}
}

// handleAbsentReplica creates the addressed replica from a snapshot, or else reports its absence
// and returns nil.
func (h *Host) handleAbsentReplica(server wire.ID, envelope *wire.RangeEnvelope) *Range {
	rangeID, replicaID := wire.RangeID(envelope.RangeId), envelope.ToReplica
	existing := h.GetRange(rangeID)
	isRemoved := replicaID <= h.removedReplicaIDs[rangeID] || (existing != nil && replicaID < existing.replicaID)
	if envelope.GetRaft() != nil && !isRemoved {
		if created := h.createLearner(envelope); created != nil {
			return created
		}
	}
	isLeaderQuery := envelope.GetNotice() == wire.RangeNotice_RANGE_NOTICE_LEADER_QUERY
	if envelope.GetRaft() != nil || isLeaderQuery || envelope.GetRecoveryQuery() != nil {
		absence := &wire.RangeAbsence{
			BootId: h.overlay.Self().BootID, IsRemoved: isRemoved,
			HasNeverRun: replicaID < cmp.Or(h.firstReplicaIDs[rangeID], maxCounter),
		}
		h.overlay.SendProto(server, wire.KindRangeEnvelope, &wire.RangeEnvelope{
			RangeId: envelope.RangeId, FromReplica: replicaID, ToReplica: envelope.FromReplica,
			Body: &wire.RangeEnvelope_Absence{Absence: absence},
		})
	}
	return nil
}

// createLearner creates a replica if envelope holds a snapshot that assigns it to this process.
// The boot ID keeps a server that lost its disk from starting the same replica ID a second time.
func (h *Host) createLearner(envelope *wire.RangeEnvelope) *Range {
	rangeID := wire.RangeID(envelope.RangeId)
	message, state := h.decodeRaftMessage(envelope)
	assigned, _ := state.configuration.findMember(envelope.ToReplica)
	if message.GetType() != raftpb.MsgSnap || assigned.bootID != h.overlay.Self().BootID {
		return nil
	}
	if replaced := h.GetRange(rangeID); replaced != nil {
		h.deleteExcludedReplica(replaced, getRebuildGeneration(assigned.id))
	}
	created, err := h.createReplica(rangeID, assigned.id, state)
	if err != nil {
		h.env.Logger.Error("cannot create a replica from the leader's snapshot", "range", rangeID, "error", err)
	}
	return created
}

// admitSender reports whether sender may be a member, and tells a removed replica to delete itself.
func (r *Range) admitSender(sender member, envelope *wire.RangeEnvelope) bool {
	if listed, isMember := r.configuration.findMember(sender.id); isMember {
		if listed.server != sender.server {
			r.host.endpoint.CountDrop(transport.DropUnauthorized)
		}
		return listed.server == sender.server
	}
	if r.configuration.hasRemoved(sender.id) {
		// A forced recovery is not committed, and so removes nothing, until it is durable.
		if envelope.GetNotice() != wire.RangeNotice_RANGE_NOTICE_REMOVED && r.isDurable() {
			r.sendNotice(sender, wire.RangeNotice_RANGE_NOTICE_REMOVED)
		}
		return false
	}
	if r.unlistedSenders == nil || len(r.unlistedSenders) >= maxMemberCount {
		r.unlistedSenders = map[uint64]wire.ID{}
	}
	r.unlistedSenders[sender.id] = sender.server
	return true
}

func (r *Range) dispatchEnvelope(sender member, envelope *wire.RangeEnvelope) {
	switch body := envelope.Body.(type) {
	case *wire.RangeEnvelope_Raft:
		r.handleRaftMessage(envelope)
	case *wire.RangeEnvelope_Absence:
		r.handleFollowerAbsence(sender.id, body.Absence)
		r.forgetLeader(sender.id)
		r.handleRecoveryAbsence(sender.id, body.Absence)
	case *wire.RangeEnvelope_RecoveryQuery:
		r.handleRecoveryQuery(sender, body.RecoveryQuery)
	case *wire.RangeEnvelope_RecoveryAnswer:
		r.handleRecoveryAnswer(sender.id, body.RecoveryAnswer)
	case *wire.RangeEnvelope_Notice:
		r.handleNotice(sender, body.Notice)
	}
}

func (r *Range) handleNotice(sender member, notice wire.RangeNotice) {
	switch notice {
	case wire.RangeNotice_RANGE_NOTICE_LEADER_QUERY:
		r.forgetLeader(sender.id)
		if r.leadership != nil {
			r.sendHeartbeats()
		} else {
			r.host.overlay.Suspect(r.Leader())
			r.sendNotice(sender, wire.RangeNotice_RANGE_NOTICE_NOT_LEADER)
		}
	case wire.RangeNotice_RANGE_NOTICE_NOT_LEADER:
		r.forgetLeader(sender.id)
	case wire.RangeNotice_RANGE_NOTICE_REMOVED:
		r.host.deleteExcludedReplica(r, getRebuildGeneration(sender.id))
	case wire.RangeNotice_RANGE_NOTICE_TAKEOVER_QUERY:
		r.handleTakeoverQuery(sender)
	case wire.RangeNotice_RANGE_NOTICE_TAKEOVER_OFFER:
		r.handleTakeoverOffer(sender)
	}
}
