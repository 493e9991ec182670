package floorcontrol

import (
	"cmp"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
)

const (
	// retransmissionInterval is timers T7, T8 and T20 of MCPTT.
	retransmissionInterval = time.Second
	maxRetransmissions     = 3
)

var (
	floorPriorities = map[client.Priority]byte{client.PriorityHigh: highFloorPriority, client.PriorityEmergency: 255}

	denyCauses = map[client.Reason]uint16{
		floorproxy.ReasonFloorTaken: mcptt.DenyFloorTaken,
		client.ReasonReceiveOnly:    mcptt.DenyReceiveOnly,
		client.ReasonQueueFull:      mcptt.DenyQueueFull,
		client.ReasonNoQuorum:       mcptt.CauseNoResources,
		client.ReasonOverloaded:     mcptt.CauseNoResources,
		client.ReasonRestored:       mcptt.CauseNoResources,
	}
	revokeCauses = map[client.Reason]uint16{
		client.ReasonMaxBurst:     mcptt.RevokeBurstTooLong,
		client.ReasonRevoked:      mcptt.RevokeNoPermission,
		client.ReasonPreempted:    mcptt.RevokePreempted,
		client.ReasonLeaseExpired: mcptt.CauseNoResources,
		client.ReasonRestored:     mcptt.CauseNoResources,
	}
)

// messageNotifier reports floor events in MCPTT messages. It retransmits those that the caller does
// not request again by itself.
type messageNotifier struct {
	sendMessage    func(mcptt.Message)
	sequenceNumber uint16
	// pending is retransmitted at each multiple of retransmissionInterval while remaining counts down.
	pending   mcptt.Message
	remaining time.Duration
}

// NotifyQueued reports a position of zero as "not queued".
func (n *messageNotifier) NotifyQueued(position int, priority client.Priority) {
	position = cmp.Or(min(position, mcptt.MaxQueuePosition), mcptt.PositionNotQueued)
	n.sendOnce(mcptt.FloorQueuePositionInfo,
		mcptt.NewField(mcptt.FieldQueueInfo, byte(position), floorPriorities[priority]))
}

func (n *messageNotifier) NotifyGranted(priority client.Priority, remaining time.Duration) {
	n.sendWithRetransmission(mcptt.FloorGranted,
		mcptt.NewUint16Field(mcptt.FieldDuration, uint16(max(remaining/time.Second, 1))),
		mcptt.NewField(mcptt.FieldPriority, floorPriorities[priority], 0),
		newIndicator(priority))
}

func (n *messageNotifier) NotifyRefused(reason client.Reason) {
	n.sendOnce(mcptt.FloorDeny, mcptt.NewRejectCause(cmp.Or(denyCauses[reason], mcptt.CauseOther), string(reason)))
}

func (n *messageNotifier) NotifyRevoked(reason client.Reason) {
	n.sendWithRetransmission(mcptt.FloorRevoke,
		mcptt.NewRejectCause(cmp.Or(revokeCauses[reason], mcptt.CauseOther), string(reason)))
}

func (n *messageNotifier) NotifyFloor(burst client.Event) {
	send := n.sendWithRetransmission
	if n.remaining > 0 && n.pending.Type == mcptt.FloorRevoke {
		// The caller may still be talking, so the revocation keeps its retransmissions.
		send = n.sendOnce
	}
	n.sequenceNumber++
	sequenceNumber := mcptt.NewUint16Field(mcptt.FieldSequenceNumber, n.sequenceNumber)
	if burst.Token == 0 {
		send(mcptt.FloorIdle, sequenceNumber)
		return
	}
	send(mcptt.FloorTaken,
		mcptt.NewField(mcptt.FieldGrantedParty, []byte(burst.Talker)...),
		mcptt.NewUint16Field(mcptt.FieldPermission, 1),
		sequenceNumber,
		newIndicator(burst.Priority))
}

func (n *messageNotifier) sendOnce(messageType mcptt.MessageType, fields ...mcptt.Field) {
	n.sendMessage(mcptt.Message{Type: messageType, Fields: fields})
}

// sendWithRetransmission replaces the message that is being retransmitted.
func (n *messageNotifier) sendWithRetransmission(messageType mcptt.MessageType, fields ...mcptt.Field) {
	n.pending, n.remaining = mcptt.Message{Type: messageType, Fields: fields}, maxRetransmissions*retransmissionInterval
	n.sendMessage(n.pending)
}

func (n *messageNotifier) stopRetransmission() { n.remaining = 0 }

// confirmMessage stops the retransmission of a message of messageType.
func (n *messageNotifier) confirmMessage(messageType mcptt.MessageType) {
	if n.pending.Type == messageType {
		n.stopRetransmission()
	}
}

func (n *messageNotifier) tick() {
	if n.remaining == 0 {
		return
	}
	if n.remaining -= client.FrameDuration; n.remaining%retransmissionInterval == 0 {
		n.sendMessage(n.pending)
	}
}

func newIndicator(priority client.Priority) mcptt.Field {
	if priority == client.PriorityEmergency {
		return mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency)
	}
	return mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorNormal)
}
