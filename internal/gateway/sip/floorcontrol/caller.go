// Package floorcontrol connects one SIP caller to a floorproxy.Proxy. Toward the caller it is an MCPTT floor control
// server or, for a plain phone, a DTMF menu with tones. It does no I/O.
package floorcontrol

import (
	"github.com/pion/rtp"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

// EmergencyKey is the DTMF key that raises an alarm.
const EmergencyKey = '9'

// Caller translates the keys, floor messages and RTP packets of one call. It is not safe for concurrent use.
type Caller struct {
	*floorproxy.Proxy
	session  media.Session
	messages messageNotifier
	uplink   *media.Uplink
	// voice is nil without EnableVoiceKey.
	voice *voiceKey
}

// NewCaller sets proxy.FlushInput. Call SetSession before any other method.
func NewCaller(proxy *floorproxy.Proxy, sendMessage func(mcptt.Message)) *Caller {
	c := &Caller{Proxy: proxy, messages: messageNotifier{sendMessage: sendMessage}, uplink: media.NewUplink(proxy)}
	proxy.FlushInput = c.uplink.Flush
	return c
}

// SetSession applies the outcome of an SDP negotiation.
func (c *Caller) SetSession(session media.Session) {
	endpoint := floorproxy.Endpoint{CanSend: session.CallerSends, CanHear: session.CallerReceives}
	c.session = session
	if c.BuffersUntilGrant = c.isKeyedByVoice(); c.isKeyedByVoice() {
		endpoint.Notifier = c.voice
	} else if session.FloorAddress.IsValid() {
		endpoint.Notifier, endpoint.RefusesQueueing = &c.messages, !session.SupportsQueueing
	}
	c.SetEndpoint(endpoint)
}

// Tick is Proxy.Tick with the timers of the SIP side.
func (c *Caller) Tick() {
	c.messages.tick()
	if c.uplink.Tick(); c.isKeyedByVoice() {
		c.tickVoice()
	}
	c.Proxy.Tick()
}

// HandleAudio accepts an RTP packet from the caller.
func (c *Caller) HandleAudio(packet *rtp.Packet) {
	if c.isKeyedByVoice() {
		c.handleVoice(packet)
	} else if c.IsCapturing() {
		c.messages.confirmMessage(mcptt.FloorGranted)
		c.uplink.PushPacket(packet, c.session.UplinkEncodings[packet.PayloadType])
	}
}

// HandleKey processes a DTMF key: * requests the floor, 9 requests it for an emergency, # releases it
// or cancels the request, and 0 withdraws the alarm of an emergency.
func (c *Caller) HandleKey(key byte) {
	switch key {
	case '*':
		c.requestFloor(client.PriorityNormal)
	case EmergencyKey:
		c.requestFloor(client.PriorityEmergency)
	case '0':
		c.WithdrawAlarms()
	case '#':
		c.ReleaseFloor()
	}
}

// requestFloor stops the repetition of an earlier message, which the caller would take as the answer.
func (c *Caller) requestFloor(priority client.Priority) {
	c.messages.stopRetransmission()
	c.RequestFloor(priority)
}
