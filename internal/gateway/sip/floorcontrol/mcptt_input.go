package floorcontrol

import (
	"cmp"
	"math"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
)

// highFloorPriority is the lowest MCPTT Floor Priority that maps to client.PriorityHigh.
const highFloorPriority = 128

// IsEmergencyRequest reports whether message raises an alarm.
func IsEmergencyRequest(message mcptt.Message) bool {
	return message.Type == mcptt.FloorRequest && message.GetUint16(mcptt.FieldIndicator)&mcptt.IndicatorEmergency != 0
}

// HandleMessage processes a floor control message from the caller.
func (c *Caller) HandleMessage(message mcptt.Message) {
	switch message.Type {
	case mcptt.FloorRequest:
		if !IsEmergencyRequest(message) || !c.IsEmergencyUnanswered() {
			c.requestFloor(c.getRequestedPriority(message))
		}
	case mcptt.FloorRelease:
		if message.RequiresAcknowledgement {
			c.messages.sendOnce(mcptt.FloorAck,
				mcptt.NewUint16Field(mcptt.FieldSource, mcptt.SourceControllingFunction),
				mcptt.NewField(mcptt.FieldMessageType, byte(message.Type), 0))
		}
		c.messages.stopRetransmission()
		c.ReleaseFloor()
		c.AnnounceFloor()
	case mcptt.FloorQueuePositionRequest:
		c.messages.NotifyQueued(c.GetQueuePosition())
	}
}

// getRequestedPriority limits the Floor Priority to the negotiated mc_priority, but never an emergency.
func (c *Caller) getRequestedPriority(request mcptt.Message) client.Priority {
	floorPriority := min(uint8(request.GetUint16(mcptt.FieldPriority)>>8),
		cmp.Or(c.session.MaxFloorPriority, math.MaxUint8))
	indicator := request.GetUint16(mcptt.FieldIndicator)
	switch {
	case IsEmergencyRequest(request):
		return client.PriorityEmergency
	case indicator&mcptt.IndicatorImminentPeril != 0, floorPriority >= highFloorPriority:
		return client.PriorityHigh
	default:
		return client.PriorityNormal
	}
}
