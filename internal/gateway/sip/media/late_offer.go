package media

import (
	"fmt"
	"slices"
	"strings"
)

// This file handles an INVITE without SDP. The gateway then makes the offer, and the caller's ACK
// has the answer (RFC 3261, section 13.2.1).

var g711Formats = []format{{0, PCMU.Name}, {8, PCMA.Name}}

// NewFirstOffer returns the gateway's offer for a new call. Its session carries no audio.
func NewFirstOffer() *Offer {
	audio := &stream{}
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

// ParseAnswer returns the result of the caller's answer to o. The caller sends the first codec of its
// answer, with the payload types of the offer (RFC 3264, section 6.1).
func (o *Offer) ParseAnswer(body []byte) (*Offer, error) {
	answer, err := parseDescription(body, o.listCommonCodecs)
	if err != nil {
		return nil, fmt.Errorf("unusable SDP answer: %w", err)
	}
	answer.formats = o.formats
	offered, _ := findFormat(o.formats, answer.Codec.Name)
	events, _ := findEventFormat(answer.listAnsweredFormats(), answer.Codec)
	answer.UplinkPayloadType, answer.EventPayloadType = offered.payloadType, events.payloadType
	return answer, nil
}

// listCommonCodecs returns the codecs of o in the order of answered.
func (o *Offer) listCommonCodecs(answered []format) (common []*Codec) {
	for _, candidate := range answered {
		for _, codec := range codecs {
			_, isOffered := findFormat(o.formats, codec.Name)
			if isOffered && strings.EqualFold(candidate.encoding, codec.Name) {
				common = append(common, codec)
			}
		}
	}
	return common
}

// listAnsweredFormats returns the gateway's formats whose encoding the caller also lists.
func (o *Offer) listAnsweredFormats() []format {
	answered := listFormats(o.audio)
	return slices.DeleteFunc(slices.Clone(o.formats), func(offered format) bool {
		_, isAnswered := findFormat(answered, offered.encoding)
		return !isAnswered
	})
}
