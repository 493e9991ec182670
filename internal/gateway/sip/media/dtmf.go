package media

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/pion/rtp"
)

// keysByEvent maps the event codes of RFC 4733 to keys.
const keysByEvent = "0123456789*#"

var signalPattern = regexp.MustCompile(`(?im)(?:^\s*Signal\s*=|\A)\s*([0-9]+|[*#])\s*$`)

// KeyDetector reports each telephone event once, although it is sent in several packets. The zero
// value is ready for use.
type KeyDetector struct {
	// recent has the latest events, newest first, so that a delayed packet of one does not repeat its
	// key after the next.
	recent [4]keyEvent
}

// eventID includes the code, because some phones give consecutive events the same timestamp.
type eventID struct {
	source, timestamp uint32
	key               byte
}

type keyEvent struct {
	id eventID
	// sequence and isEnded are from the event's newest packet.
	sequence uint16
	isEnded  bool
}

// DetectKey returns the key of a telephone-event packet, if packet is the first seen of its event.
func (d *KeyDetector) DetectKey(packet *rtp.Packet) (key byte, isNew bool) {
	const eventSize, endFlag = 4, 0x80
	if len(packet.Payload) < eventSize || int(packet.Payload[0]) >= len(keysByEvent) {
		return 0, false
	}
	event := keyEvent{
		id:       eventID{source: packet.SSRC, timestamp: packet.Timestamp, key: keysByEvent[packet.Payload[0]]},
		sequence: packet.SequenceNumber, isEnded: packet.Payload[1]&endFlag != 0,
	}
	if index := slices.IndexFunc(d.recent[:], func(known keyEvent) bool { return known.id == event.id }); index >= 0 {
		known := &d.recent[index]
		if int16(event.sequence-known.sequence) <= 0 {
			return 0, false
		}
		isPressedAgain := known.isEnded && !event.isEnded || packet.Marker && index > 0
		if !isPressedAgain {
			*known = event
			return 0, false
		}
	}
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = event
	return event.id.key, true
}

// ParseDTMFRelay returns the key in an application/dtmf-relay or application/dtmf body, which gives a key or an event code.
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
