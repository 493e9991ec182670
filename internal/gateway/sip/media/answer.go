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
	// Version must increase whenever the answer changes.
	Version              int
	Address              netip.Addr
	AudioPort, FloorPort uint16
}

// BuildAnswer returns the SDP answer. It declines every stream that ParseOffer did not select.
func (o *Offer) BuildAnswer(origin Origin) []byte {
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
	for _, stream := range o.streams {
		switch stream {
		case o.audio:
			lines = append(lines, o.describeAudio(origin.AudioPort)...)
		case o.floor:
			lines = append(lines, fmt.Sprintf("m=application %d udp MCPTT", origin.FloorPort))
			if o.SupportsQueueing {
				lines = append(lines, "a=fmtp:MCPTT mc_queueing")
			}
		default:
			declined := stream.MediaName
			declined.Port = sdp.RangedPort{}
			lines = append(lines, "m="+declined.String())
		}
	}
	return []byte(strings.Join(lines, "\r\n") + "\r\n")
}

func (o *Offer) describeAudio(port uint16) []string {
	lines := []string{
		fmt.Sprintf("m=audio %d RTP/AVP %d", port, o.PayloadType),
		fmt.Sprintf("a=rtpmap:%d %s", o.PayloadType, o.Codec.Name),
	}
	if o.Codec == Opus {
		lines = append(lines, fmt.Sprintf("a=fmtp:%d stereo=0;sprop-stereo=0;maxaveragebitrate=24000", o.PayloadType))
	}
	if o.EventPayloadType != 0 {
		lines[0] += fmt.Sprintf(" %d", o.EventPayloadType)
		lines = append(lines,
			fmt.Sprintf("a=rtpmap:%d %s", o.EventPayloadType, o.eventEncoding),
			fmt.Sprintf("a=fmtp:%d 0-15", o.EventPayloadType))
	}
	direction := sdp.DirectionInactive
	switch {
	case o.CallerSends && o.CallerReceives:
		direction = sdp.DirectionSendRecv
	case o.CallerSends:
		direction = sdp.DirectionRecvOnly
	case o.CallerReceives:
		direction = sdp.DirectionSendOnly
	}
	return append(lines, "a=ptime:20", "a="+direction.String())
}
