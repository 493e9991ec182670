package media

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/pion/rtp"
)

// keysByEvent maps the event codes of RFC 4733 to keys.
const keysByEvent = "0123456789*#"

var signalPattern = regexp.MustCompile(`(?im)^\s*Signal\s*=\s*([0-9]+|[*#])\s*$`)

// KeyDetector reports each telephone event once, although it is sent in several packets. The zero
// value is ready for use.
type KeyDetector struct {
	// recent identifies the latest events by SSRC and timestamp, so that a delayed packet of one
	// does not repeat its key after the next.
	recent [4]eventID
}

type eventID struct {
	isSet             bool
	source, timestamp uint32
}

// DetectKey returns the key of a telephone-event packet, if packet is the first seen of its event.
func (d *KeyDetector) DetectKey(packet *rtp.Packet) (key byte, isNew bool) {
	const eventSize = 4
	id := eventID{isSet: true, source: packet.SSRC, timestamp: packet.Timestamp}
	if len(packet.Payload) < eventSize || int(packet.Payload[0]) >= len(keysByEvent) || slices.Contains(d.recent[:], id) {
		return 0, false
	}
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = id
	return keysByEvent[packet.Payload[0]], true
}

// ParseDTMFRelay returns the key in an application/dtmf-relay body, which gives a key or an event code.
func ParseDTMFRelay(body []byte) (key byte, isValid bool) {
	match := signalPattern.FindSubmatch(body)
	if match == nil {
		return 0, false
	}
	if len(match[1]) == 1 {
		return match[1][0], true
	}
	event, err := strconv.Atoi(string(match[1]))
	if err != nil || event >= len(keysByEvent) {
		return 0, false
	}
	return keysByEvent[event], true
}
