package media

import (
	"fmt"
	"slices"
)

// This file handles an INVITE without SDP. The gateway then makes the offer, and the caller's ACK
// has the answer (RFC 3261, section 13.2.1).

// NewFirstOffer returns the gateway's offer for a new call. Its session carries no audio.
func NewFirstOffer() *Offer {
	audio := &stream{protocol: plainProtocol}
	events := []format{{101, eventEncodingPrefix + "8000"}, {102, eventEncodingPrefix + "48000"}}
	return &Offer{
		Session: Session{Codec: PCMU}, streams: []*stream{audio}, audio: audio,
		formats: slices.Concat([]format{{96, Opus.Name}}, g711Formats, events),
	}
}

// NewNextOffer returns the gateway's offer for changing the session of o. It keeps the streams and the
// payload types (RFC 3264, section 8), and adds G.711 because the call may have been transferred.
func (o *Offer) NewNextOffer() *Offer {
	next := *o
	next.formats = slices.Clone(o.formats)
	for _, added := range g711Formats {
		if !slices.ContainsFunc(o.formats, func(used format) bool { return used.payloadType == added.payloadType }) {
			next.formats = append(next.formats, added)
		}
	}
	return &next
}

// AcceptOfferedEncodings makes the session of o take every format of the offer, which the caller may send before its
// answer arrives (RFC 3264, section 5.1).
func (o *Offer) AcceptOfferedEncodings() {
	previous := o.Session
	o.UplinkEncodings = mapEncodings(o.formats)
	o.KeepEncodings(previous)
}

// ParseAnswer returns the result of the caller's answer to o. The gateway sends the first codec of the answer. The
// caller may send any format of the offer (RFC 3264, section 6.1), and some phones use their own payload types.
func (o *Offer) ParseAnswer(body []byte) (*Offer, error) {
	answer, err := parseDescription(body, o.formats, o.listCommonCodecs)
	if err == nil {
		err = answer.acceptAnswerKey(o)
	}
	if err != nil {
		return nil, fmt.Errorf("unusable SDP answer: %w", err)
	}
	answer.formats = o.formats
	answer.AcceptOfferedEncodings()
	return answer, nil
}

// listCommonCodecs returns the codecs of o in the order of answered.
func (o *Offer) listCommonCodecs(answered []format) (common []*Codec) {
	for _, candidate := range answered {
		_, isOffered := findFormat(o.formats, candidate.encoding)
		if codec := findCodec(candidate.encoding); isOffered && codec != nil {
			common = append(common, codec)
		}
	}
	return common
}
