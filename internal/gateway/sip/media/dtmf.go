package media

import (
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/pion/rtp"
)

// keysByEvent maps the event codes of RFC 4733 to keys.
const keysByEvent = "0123456789*#"

const maxRecentEvents = 16

var signalPattern = regexp.MustCompile(`(?im)(?:^\s*Signal\s*=|\A)\s*([0-9]+|[*#])\s*$`)

// KeyDetector reports each telephone event once, although it is sent in several packets. The zero
// value is ready for use.
type KeyDetector struct {
	// recent has the latest events, newest first, so that a delayed packet of one does not repeat its
	// key after the next.
	recent []keyEvent
}

// eventID includes the code, because some phones give consecutive events the same timestamp.
type eventID struct {
	source, timestamp uint32
	code              byte
}

type keyEvent struct {
	id eventID
	// sequence, duration and isEnded are from the event's newest packet.
	sequence, duration uint16
	isEnded            bool
}

// DetectKeys returns the keys of the events of which packet is the first seen. A packet may have several consecutive
// events (RFC 4733, section 2.5.1.5).
func (d *KeyDetector) DetectKeys(packet *rtp.Packet) (keys []byte) {
	const eventSize, endFlag = 4, 0x80
	timestamp := packet.Timestamp
	for payload := packet.Payload; len(payload) >= eventSize; payload = payload[eventSize:] {
		event := keyEvent{
			id:       eventID{source: packet.SSRC, timestamp: timestamp, code: payload[0]},
			sequence: packet.SequenceNumber, duration: binary.BigEndian.Uint16(payload[2:]),
			isEnded: payload[1]&endFlag != 0,
		}
		isFirst := len(payload) == len(packet.Payload)
		if !isFirst && event.duration == 0 {
			break // Padding would read as the key 0.
		}
		if d.recordEvent(event, packet.Marker && isFirst) && int(event.id.code) < len(keysByEvent) {
			keys = append(keys, keysByEvent[event.id.code])
		}
		timestamp += uint32(event.duration)
	}
	return keys
}

func (d *KeyDetector) recordEvent(event keyEvent, hasMarker bool) (isNew bool) {
	index := slices.IndexFunc(d.recent, func(known keyEvent) bool { return known.id == event.id })
	if index < 0 {
		isNew = hasMarker || len(d.recent) == 0 || !event.continues(d.recent[0])
	} else {
		known := &d.recent[index]
		if known.sequence-event.sequence <= maxMisorder {
			return false
		}
		if isNew = known.isEnded && !event.isEnded || hasMarker && index > 0; !isNew {
			*known = event
			return false
		}
	}
	d.recent = slices.Insert(d.recent[:min(len(d.recent), maxRecentEvents-1)], 0, event)
	return isNew
}

// continues reports whether e is a further segment of previous. A key that is held for more than 65,535 timestamp
// units, which is 1.4 s at 48 kHz, gets a new timestamp (RFC 4733, section 2.5.1.3).
func (e keyEvent) continues(previous keyEvent) bool {
	const maxUnreportedDuration = 2880 // Three lost packets at 48 kHz.
	offset := e.id.timestamp - previous.id.timestamp
	return e.id.source == previous.id.source && e.id.code == previous.id.code && !previous.isEnded &&
		(offset == math.MaxUint16 || offset <= uint32(previous.duration)+maxUnreportedDuration)
}

// ParseDTMFRelay returns the key in an application/dtmf-relay or application/dtmf body, which gives a key or an
// event code.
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
