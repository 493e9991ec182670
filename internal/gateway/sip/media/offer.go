package media

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
)

const (
	eventEncodingPrefix = "telephone-event/"
	noiseEncodingPrefix = "cn/"
)

var (
	// codecs is in the gateway's order of preference. Opus needs no transcoding.
	codecs          = []*Codec{Opus, PCMU, PCMA}
	g711Formats     = []format{{0, PCMU.Name}, {8, PCMA.Name}}
	staticFormats   = append([]format{{13, noiseEncodingPrefix + "8000"}}, g711Formats...)
	priorityPattern = regexp.MustCompile(`mc_priority\s*=\s*([0-9]+)`)
)

// Session is the outcome of SDP negotiation.
type Session struct {
	// Codec and PayloadType are those of the packets to the caller.
	Codec       *Codec
	PayloadType uint8
	// UplinkEncodings maps each payload type that the caller may send to a codec's name, or to that of telephone
	// events or comfort noise. It is not modified.
	UplinkEncodings map[uint8]string
	AudioAddress    netip.AddrPort
	// CallerKey protects the packets from the caller, and GatewayKey those to it.
	CallerKey, GatewayKey Key
	// CallerSends and CallerReceives give the direction of the audio. Hold clears one or both.
	CallerSends, CallerReceives bool
	// FloorAddress is valid if the caller offered MCPTT floor control.
	FloorAddress netip.AddrPort
	// SupportsQueueing reports that an MCPTT caller offered mc_queueing.
	SupportsQueueing bool
	// MaxFloorPriority is the mc_priority of an MCPTT caller, or zero if it offered none.
	MaxFloorPriority uint8
}

// IsTelephoneEvent reports whether the caller's packets of payloadType are RFC 4733 events.
func (s *Session) IsTelephoneEvent(payloadType uint8) bool {
	return strings.HasPrefix(s.UplinkEncodings[payloadType], eventEncodingPrefix)
}

// KeepEncodings adds the payload types of previous that s does not define. The caller still sends them until it has
// the new description (RFC 3264, section 8.3.2).
func (s *Session) KeepEncodings(previous Session) {
	merged := map[uint8]string{}
	maps.Copy(merged, previous.UplinkEncodings)
	maps.Copy(merged, s.UplinkEncodings)
	s.UplinkEncodings = merged
}

// mapEncodings returns the decodable ones of formats, of which a later one overrides an earlier one.
func mapEncodings(formats ...[]format) map[uint8]string {
	encodings := map[uint8]string{}
	for _, listed := range slices.Concat(formats...) {
		isSignal := strings.HasPrefix(listed.encoding, eventEncodingPrefix) ||
			strings.HasPrefix(listed.encoding, noiseEncodingPrefix)
		if encodings[listed.payloadType] = listed.encoding; !isSignal && findCodec(listed.encoding) == nil {
			encodings[listed.payloadType] = ""
		}
	}
	return encodings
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
	// keyTag numbers the crypto attribute of GatewayKey.
	keyTag string
}

// ParseOffer selects the first usable audio stream, preferring one with a key, and the first MCPTT stream of body.
func ParseOffer(body []byte) (*Offer, error) {
	return parseDescription(body, nil, func([]format) []*Codec { return codecs })
}

// parseDescription selects the first codec of rankCodecs that is among the audio stream's formats. offered has the
// formats that an answer may list without an rtpmap attribute.
func parseDescription(body []byte, offered []format, rankCodecs func([]format) []*Codec) (*Offer, error) {
	streams, err := parseStreams(body)
	if err != nil {
		return nil, err
	}
	offer := &Offer{streams: streams}
	for _, candidate := range streams {
		isFloor := candidate.kind == "application" && strings.EqualFold(candidate.protocol, "udp") &&
			slices.Contains(candidate.formats, "MCPTT")
		switch {
		case !candidate.address.IsValid():
		case candidate.isSupportedAudio() && (offer.audio == nil || !offer.IsEncrypted() && candidate.hasKey()):
			formats := listFormats(candidate, offered)
			offer.selectAudio(candidate, formats, rankCodecs(formats))
		case isFloor && offer.floor == nil:
			offer.selectFloor(candidate)
		}
	}
	if offer.audio == nil {
		return nil, errors.New(
			"no RTP/AVP audio stream, or RTP/SAVP with a supported key, has Opus, PCMU or PCMA and a unicast IP address")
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
			o.formats = append(o.formats, events)
		}
		o.UplinkEncodings = mapEncodings(staticFormats, formats)
		if o.keyTag, o.CallerKey = audio.findKey(); o.IsEncrypted() {
			o.GatewayKey = generateKey(o.CallerKey.suite)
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

func listFormats(audio *stream, offered []format) (formats []format) {
	defaults := mapEncodings(staticFormats, offered)
	for _, text := range audio.formats {
		if payloadType, err := strconv.ParseUint(text, 10, 7); err == nil {
			rtpmap := audio.findFormatAttribute("rtpmap", text)
			encoding := cmp.Or(normalizeEncoding(rtpmap), defaults[uint8(payloadType)])
			formats = append(formats, format{uint8(payloadType), encoding})
		}
	}
	return formats
}

// normalizeEncoding returns a codec's name, or else rtpmap in lower case. Both ignore a channel count of one.
func normalizeEncoding(rtpmap string) string {
	encoding := strings.TrimSuffix(strings.ToLower(rtpmap), "/1")
	for _, codec := range codecs {
		if strings.EqualFold(encoding, codec.Name) || encoding+"/2" == codec.Name {
			return codec.Name
		}
	}
	return encoding
}

func findFormat(formats []format, encoding string) (found format, isFound bool) {
	for _, candidate := range formats {
		if candidate.encoding == encoding {
			return candidate, true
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
