package media

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
)

// Session is the outcome of SDP negotiation.
type Session struct {
	Codec       *Codec
	PayloadType uint8
	// EventPayloadType is that of RFC 4733 telephone events, or zero if they were not offered.
	EventPayloadType uint8
	AudioAddress     netip.AddrPort
	// CallerSends and CallerReceives give the direction of the audio. Hold clears one or both.
	CallerSends, CallerReceives bool
	// FloorAddress is valid if the caller offered MCPTT floor control.
	FloorAddress netip.AddrPort
	// SupportsQueueing reports that an MCPTT caller offered mc_queueing.
	SupportsQueueing bool
}

// Offer is a parsed SDP offer with the session that the gateway selects from it.
type Offer struct {
	Session
	streams []*sdp.MediaDescription
	// audio and floor are the accepted elements of streams. floor can be nil.
	audio, floor  *sdp.MediaDescription
	eventEncoding string
}

// ParseOffer selects the first usable audio stream and the first MCPTT stream of body. It prefers
// Opus, which needs no transcoding.
func ParseOffer(body []byte) (*Offer, error) {
	// TS 24.380 writes the protocol in lower case, which the SDP library rejects.
	body = bytes.ReplaceAll(body, []byte(" udp MCPTT"), []byte(" UDP MCPTT"))
	var description sdp.SessionDescription
	if err := description.Unmarshal(body); err != nil {
		return nil, fmt.Errorf("invalid SDP: %w", err)
	}
	offer := &Offer{streams: description.MediaDescriptions}
	for _, stream := range offer.streams {
		address, protocol := getStreamAddress(&description, stream), strings.Join(stream.MediaName.Protos, "/")
		switch {
		case !address.IsValid():
		case offer.audio == nil && stream.MediaName.Media == "audio" && protocol == "RTP/AVP" && offer.selectCodec(stream):
			offer.audio, offer.AudioAddress = stream, address
			direction := cmp.Or(findDirection(stream.Attributes), findDirection(description.Attributes), sdp.DirectionSendRecv)
			offer.CallerSends = direction == sdp.DirectionSendRecv || direction == sdp.DirectionSendOnly
			offer.CallerReceives = (direction == sdp.DirectionSendRecv || direction == sdp.DirectionRecvOnly) &&
				!address.Addr().IsUnspecified()
		case offer.floor == nil && stream.MediaName.Media == "application" && strings.EqualFold(protocol, "udp") &&
			slices.Contains(stream.MediaName.Formats, "MCPTT"):
			parameters, _ := stream.Attribute("fmtp")
			offer.floor, offer.FloorAddress = stream, address
			offer.SupportsQueueing = strings.Contains(parameters, "mc_queueing")
		}
	}
	if offer.audio == nil {
		return nil, errors.New("no RTP/AVP audio stream with Opus, PCMU or PCMA and a unicast IP address")
	}
	return offer, nil
}

// selectCodec sets the codec and the payload types, and reports whether stream has a supported codec.
func (o *Offer) selectCodec(stream *sdp.MediaDescription) bool {
	payloadTypes := listPayloadTypes(stream)
	for _, codec := range []*Codec{Opus, PCMU, PCMA} {
		payloadType, isOffered := payloadTypes[strings.ToLower(codec.Name)]
		if !isOffered {
			continue
		}
		o.Codec, o.PayloadType = codec, payloadType
		// Many phones offer events only at 8 kHz, even beside Opus. The codec's own rate overrides that.
		for _, clockRate := range []int{narrowbandRate, codec.clockRate} {
			if encoding := fmt.Sprintf("telephone-event/%d", clockRate); payloadTypes[encoding] != 0 {
				o.EventPayloadType, o.eventEncoding = payloadTypes[encoding], encoding
			}
		}
		return true
	}
	return false
}

// listPayloadTypes maps the lower-case encodings of stream to the first payload type of each.
func listPayloadTypes(stream *sdp.MediaDescription) map[string]uint8 {
	encodings := map[string]string{"0": PCMU.Name, "8": PCMA.Name}
	for _, attribute := range stream.Attributes {
		if format, encoding, _ := strings.Cut(attribute.Value, " "); attribute.Key == "rtpmap" {
			encodings[format] = strings.TrimSuffix(strings.TrimSpace(encoding), "/1")
		}
	}
	payloadTypes := make(map[string]uint8)
	for _, format := range slices.Backward(stream.MediaName.Formats) {
		if payloadType, err := strconv.ParseUint(format, 10, 7); err == nil {
			payloadTypes[strings.ToLower(encodings[format])] = uint8(payloadType)
		}
	}
	return payloadTypes
}

// getStreamAddress returns the zero value for a stream that is disabled, multicast or has a host name.
func getStreamAddress(description *sdp.SessionDescription, stream *sdp.MediaDescription) netip.AddrPort {
	connection := cmp.Or(stream.ConnectionInformation, description.ConnectionInformation)
	if connection == nil || connection.Address == nil || stream.MediaName.Port.Value == 0 {
		return netip.AddrPort{}
	}
	address, err := netip.ParseAddr(connection.Address.Address)
	if err != nil || address.IsMulticast() {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address, uint16(stream.MediaName.Port.Value))
}

// findDirection returns zero if attributes has no direction.
func findDirection(attributes []sdp.Attribute) sdp.Direction {
	for _, attribute := range attributes {
		if direction, err := sdp.NewDirection(attribute.Key); err == nil {
			return direction
		}
	}
	return 0
}
