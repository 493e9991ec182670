package media

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"github.com/pion/sdp/v3"
)

// stream is one m= section of a caller's SDP.
type stream struct {
	// kind, protocol and formats are the fields of the m= line, other than the port.
	kind, protocol string
	formats        []string
	// address is invalid if the stream is disabled, multicast, has a host name or cannot be parsed.
	address netip.AddrPort
	// attributes has those of the stream, followed by those of the session.
	attributes []sdp.Attribute
}

// parseStreams passes the SDP library one stream at a time, and only the lines that the gateway
// uses. The library rejects a whole description for one unknown protocol or one line out of order.
func parseStreams(body []byte) (streams []*stream, err error) {
	type section struct{ mediaLine, connection, attributes string }
	sections := []section{{}}
	for line := range strings.Lines(string(body)) {
		line = strings.TrimSpace(line) + "\r\n"
		switch current := &sections[len(sections)-1]; line[:2] {
		case "m=":
			sections = append(sections, section{mediaLine: line[2:]})
		case "c=":
			current.connection = line
		case "a=":
			current.attributes += line
		}
	}
	session := sections[0]
	for _, current := range sections[1:] {
		fields := strings.Fields(current.mediaLine)
		if len(fields) < 3 {
			return nil, fmt.Errorf("invalid SDP: m= line %q lacks a port or protocol", current.mediaLine)
		}
		parsed := &stream{kind: fields[0], protocol: fields[2], formats: fields[3:]}
		parsed.parseDetails("m=audio " + fields[1] + " RTP/AVP 0\r\n" +
			cmp.Or(current.connection, session.connection) + current.attributes + session.attributes)
		streams = append(streams, parsed)
	}
	return streams, nil
}

// parseDetails sets the address and the attributes from section, if that is valid.
func (s *stream) parseDetails(section string) {
	var description sdp.SessionDescription
	err := description.UnmarshalString("v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\n" + section)
	if err != nil || len(description.MediaDescriptions) != 1 {
		return
	}
	parsed := description.MediaDescriptions[0]
	s.attributes = parsed.Attributes
	connection, port := parsed.ConnectionInformation, parsed.MediaName.Port.Value
	if connection == nil || connection.Address == nil || port == 0 {
		return
	}
	if address, err := netip.ParseAddr(connection.Address.Address); err == nil && !address.IsMulticast() {
		s.address = netip.AddrPortFrom(address, uint16(port))
	}
}

func (s *stream) getDirection() sdp.Direction {
	for _, attribute := range s.attributes {
		if direction, err := sdp.NewDirection(attribute.Key); err == nil {
			return direction
		}
	}
	return sdp.DirectionSendRecv
}

// findFormatAttribute returns the value of an attribute such as "a=rtpmap:FORMAT value", or "".
func (s *stream) findFormatAttribute(key, format string) string {
	for _, attribute := range s.attributes {
		if value, isMatch := strings.CutPrefix(attribute.Value, format+" "); isMatch && attribute.Key == key {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
