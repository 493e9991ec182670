package media

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/pion/sdp/v3"
)

// Origin describes the gateway's side of a session.
type Origin struct {
	SessionID uint32
	// Version must increase whenever the description changes.
	Version              int
	Address              netip.Addr
	AudioPort, FloorPort uint16
}

// BuildAnswer returns the SDP answer. It declines every stream that ParseOffer did not select.
func (o *Offer) BuildAnswer(origin Origin) []byte {
	direction := sdp.DirectionInactive
	switch {
	case o.CallerSends && o.CallerReceives:
		direction = sdp.DirectionSendRecv
	case o.CallerSends:
		direction = sdp.DirectionRecvOnly
	case o.CallerReceives:
		direction = sdp.DirectionSendOnly
	}
	return o.buildDescription(origin, direction)
}

// BuildOffer returns the SDP of NewFirstOffer or NewNextOffer. It offers both directions even during
// a hold, which the caller could otherwise never end (RFC 6337, section 5.3).
func (o *Offer) BuildOffer(origin Origin) []byte {
	return o.buildDescription(origin, sdp.DirectionSendRecv)
}

func (o *Offer) buildDescription(origin Origin, direction sdp.Direction) []byte {
	connection := "IN IP4 " + origin.Address.String()
	if origin.Address.Is6() {
		connection = "IN IP6 " + origin.Address.String()
	}
	lines := []string{
		"v=0",
		fmt.Sprintf("o=- %d %d %s", origin.SessionID, origin.Version, connection),
		"s=Ringtalk",
		"c=" + connection,
		"t=0 0",
	}
	for _, described := range o.streams {
		switch described {
		case o.audio:
			lines = append(append(lines, o.describeAudio(origin.AudioPort)...), "a="+direction.String())
		case o.floor:
			lines = append(lines, o.describeFloor(origin.FloorPort)...)
		default:
			fields := append([]string{described.kind, "0", described.protocol}, described.formats...)
			lines = append(lines, "m="+strings.Join(fields, " "))
		}
	}
	return []byte(strings.Join(lines, "\r\n") + "\r\n")
}

func (o *Offer) describeAudio(port uint16) []string {
	lines := []string{fmt.Sprintf("m=audio %d %s", port, strings.ToUpper(o.audio.protocol))}
	for _, listed := range o.formats {
		lines[0] += fmt.Sprintf(" %d", listed.payloadType)
		lines = append(lines, fmt.Sprintf("a=rtpmap:%d %s", listed.payloadType, listed.encoding))
		if listed.encoding == Opus.Name {
			lines = append(lines, fmt.Sprintf("a=fmtp:%d stereo=0;sprop-stereo=0;maxaveragebitrate=24000", listed.payloadType))
		} else if strings.HasPrefix(listed.encoding, eventEncodingPrefix) {
			lines = append(lines, fmt.Sprintf("a=fmtp:%d 0-15", listed.payloadType))
		}
	}
	return append(append(lines, o.describeKey()...), "a=ptime:20")
}

// describeFloor grants the offered parameters (TS 24.380, section 12.1.2). The group's limits apply to each request.
func (o *Offer) describeFloor(port uint16) []string {
	var parameters []string
	if o.SupportsQueueing {
		parameters = append(parameters, "mc_queueing")
	}
	if o.MaxFloorPriority != 0 {
		parameters = append(parameters, fmt.Sprint("mc_priority=", o.MaxFloorPriority))
	}
	lines := []string{fmt.Sprintf("m=application %d udp MCPTT", port)}
	if len(parameters) > 0 {
		lines = append(lines, "a=fmtp:MCPTT "+strings.Join(parameters, ";"))
	}
	return lines
}
