package pagelink

import (
	"bytes"
	"encoding/json"

	"ringtalk/internal/network/rtpconn"
)

// controlPrefix starts the link's own messages, which use only the WebSocket and have no index. A page without a
// link ignores that type, and a page sends none before it has an offer.
const controlPrefix = `{"type":"link",`

// Control is a message of the link itself. One of its fields is set.
type Control struct {
	// Offer invites the page to open the datagram path, and Fingerprint is the page's answer.
	Offer       *rtpconn.Offer `json:"offer,omitempty"`
	Fingerprint string         `json:"fingerprint,omitempty"`
	// Index is that of the next message on the WebSocket.
	Index *int64 `json:"index,omitempty"`
}

// Encode returns the message of c.
func (c Control) Encode() Message {
	fields, _ := json.Marshal(c) // The fields always encode.
	return Message{Content: append([]byte(controlPrefix), fields[1:]...)}
}

// parseControl returns the zero Control for a malformed one.
func parseControl(message Message) (control Control, isControl bool) {
	if message.IsBinary || !bytes.HasPrefix(message.Content, []byte(controlPrefix)) {
		return Control{}, false
	}
	if json.Unmarshal(message.Content, &control) != nil {
		return Control{}, true
	}
	return control, true
}
