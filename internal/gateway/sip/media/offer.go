package media

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
)

const eventEncodingPrefix = "telephone-event/"

var (
	// codecs is in the gateway's order of preference. Opus needs no transcoding.
	codecs          = []*Codec{Opus, PCMU, PCMA}
	staticEncodings = map[string]string{"0": PCMU.Name, "8": PCMA.Name}
	priorityPattern = regexp.MustCompile(`mc_priority\s*=\s*([0-9]+)`)
)

// Session is the outcome of SDP negotiation.
type Session struct {
	Codec       *Codec
	PayloadType uint8
	// UplinkPayloadType, if not zero, replaces PayloadType in the packets from the caller.
	UplinkPayloadType uint8
	// EventPayloadType is that of RFC 4733 telephone events, or zero if they were not offered.
	EventPayloadType uint8
	AudioAddress     netip.AddrPort
	// CallerSends and CallerReceives give the direction of the audio. Hold clears one or both.
	CallerSends, CallerReceives bool
	// FloorAddress is valid if the caller offered MCPTT floor control.
	FloorAddress netip.AddrPort
	// SupportsQueueing reports that an MCPTT caller offered mc_queueing.
	SupportsQueueing bool
	// MaxFloorPriority is the mc_priority of an MCPTT caller, or zero if it offered none.
	MaxFloorPriority uint8
}

// format is an RTP payload type with its encoding, as in an rtpmap attribute.
type format struct {
	payloadType uint8
	encoding    string
}

// Offer is the state of a negotiation: the streams, and the session that the gateway selects from them.
type Offer struct {
	Session
	streams []*stream
	// audio and floor are the accepted elements of streams. floor can be nil.
	audio, floor *stream
	// formats are those in the gateway's description of audio.
	formats []format
}

// ParseOffer selects the first usable audio stream and the first MCPTT stream of body.
func ParseOffer(body []byte) (*Offer, error) {
	return parseDescription(body, func([]format) []*Codec { return codecs })
}

// parseDescription selects the first codec of rankCodecs that is among the audio stream's formats.
func parseDescription(body []byte, rankCodecs func([]format) []*Codec) (*Offer, error) {
	streams, err := parseStreams(body)
	if err != nil {
		return nil, err
	}
	offer := &Offer{streams: streams}
	for _, candidate := range streams {
		isAudio := candidate.kind == "audio" && strings.EqualFold(candidate.protocol, "RTP/AVP")
		isFloor := candidate.kind == "application" && strings.EqualFold(candidate.protocol, "udp") &&
			slices.Contains(candidate.formats, "MCPTT")
		switch {
		case !candidate.address.IsValid():
		case isAudio && offer.audio == nil:
			formats := listFormats(candidate)
			offer.selectAudio(candidate, formats, rankCodecs(formats))
		case isFloor && offer.floor == nil:
			offer.selectFloor(candidate)
		}
	}
	if offer.audio == nil {
		return nil, errors.New("no RTP/AVP audio stream with Opus, PCMU or PCMA and a unicast IP address")
	}
	return offer, nil
}

// selectAudio accepts audio if formats has one of rankedCodecs.
func (o *Offer) selectAudio(audio *stream, formats []format, rankedCodecs []*Codec) {
	for _, codec := range rankedCodecs {
		selected, isOffered := findFormat(formats, codec.Name)
		if !isOffered {
			continue
		}
		o.Codec, o.PayloadType, o.formats = codec, selected.payloadType, []format{selected}
		if events, isOffered := findEventFormat(formats, codec); isOffered {
			o.EventPayloadType, o.formats = events.payloadType, append(o.formats, events)
		}
		direction := audio.getDirection()
		o.audio, o.AudioAddress = audio, audio.address
		o.CallerSends = direction == sdp.DirectionSendRecv || direction == sdp.DirectionSendOnly
		o.CallerReceives = (direction == sdp.DirectionSendRecv || direction == sdp.DirectionRecvOnly) &&
			!audio.address.Addr().IsUnspecified()
		return
	}
}

func (o *Offer) selectFloor(floor *stream) {
	parameters := floor.findFormatAttribute("fmtp", "MCPTT")
	o.floor, o.FloorAddress, o.SupportsQueueing = floor, floor.address, strings.Contains(parameters, "mc_queueing")
	if match := priorityPattern.FindStringSubmatch(parameters); match != nil {
		priority, _ := strconv.ParseUint(match[1], 10, 8) // A value above 255 yields 255.
		o.MaxFloorPriority = uint8(priority)
	}
}

func listFormats(audio *stream) (formats []format) {
	for _, text := range audio.formats {
		if payloadType, err := strconv.ParseUint(text, 10, 7); err == nil {
			encoding := cmp.Or(audio.findFormatAttribute("rtpmap", text), staticEncodings[text])
			formats = append(formats, format{uint8(payloadType), strings.TrimSuffix(encoding, "/1")})
		}
	}
	return formats
}

func findFormat(formats []format, encoding string) (found format, isFound bool) {
	for _, candidate := range formats {
		if strings.EqualFold(candidate.encoding, encoding) {
			return format{candidate.payloadType, encoding}, true
		}
	}
	return format{}, false
}

// findEventFormat prefers the clock rate of codec. Many phones offer events only at 8 kHz, even beside Opus.
func findEventFormat(formats []format, codec *Codec) (found format, isFound bool) {
	if found, isFound = findFormat(formats, fmt.Sprint(eventEncodingPrefix, codec.clockRate)); isFound {
		return found, true
	}
	return findFormat(formats, fmt.Sprint(eventEncodingPrefix, narrowbandRate))
}
