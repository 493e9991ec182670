package browser

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"ringtalk/client"
)

// The page's side of this protocol is web/src/core/protocol/protocol.ts. Control messages are JSON text and
// frames are binary. Times are milliseconds on the gateway's clock, client.Now.
const (
	protocolVersion = 3
	// frameHeaderSize covers token (8 bytes), sequence (4), time (8) and group name length (1).
	frameHeaderSize = 21
)

// The modes of a connection, which the page selects.
const (
	ModeStandby   = "standby"   // The gateway only announces the start of each burst.
	ModeListening = "listening" // It sends the frames.
	ModePrimary   = "primary"   // It also finds the bursts that the page has missed.
)

// EventFramesConfirmed says that a server has acknowledged the first FrameCount frames of the page's hold.
const EventFramesConfirmed client.EventType = "frames_confirmed"

// pageMessage is a control message from a page. Type selects which embedded struct is set.
type pageMessage struct {
	Type string `json:"type"`
	// SentAt is the page's clock in a "hello" or "ping". The pong echoes it.
	SentAt float64 `json:"sentAt"`
	// Groups are those whose floor a "watch" requests.
	Groups []string `json:"groups"`
	// Delegation belongs to "hello" and "delegation".
	Delegation delegationFields `json:"delegation"`
	// Alarm belongs to "alarm", "alarm_shown" and "acknowledge_alarm".
	Alarm client.Alarm `json:"alarm"`
	// ReadBackToken belongs to "answer_order".
	ReadBackToken uint64 `json:"readBackToken,string"`
	// Age belongs to "acknowledge_alarm" and "answer_order". It is the time since the user's action.
	Age float64 `json:"age"`
	// Token, with Group, names the burst of a message about recordings. Reason belongs to "unheard".
	Token  uint64        `json:"token,string"`
	Reason client.Reason `json:"reason"`
	// Ticket and Frames belong to "upload". The first frame has NextSequence.
	Ticket []byte   `json:"ticket"`
	Frames [][]byte `json:"frames"`
	// FrameCount belongs to "played" and "replayed".
	FrameCount int    `json:"frameCount"`
	Mode       string `json:"mode"`
	// OpenRanges belongs to "mode". Each is a group, the token before the range, and its last token.
	OpenRanges [][3]string `json:"openRanges"`
	// HasOtherTabs belongs to "hello" and "mode". If it is nil, the previous value applies.
	HasOtherTabs *bool `json:"hasOtherTabs"`
	// IsClosing belongs to "mode". The page is unloading, and has reported all that it played.
	IsClosing bool `json:"isClosing"`
	// Output belongs to "hello" and "ping". It says why the page plays no audio, if it does not.
	Output string `json:"output"`
	helloFields
	pingFields
	selectionFields
	pressFields
	callFields
	fragmentFields
}

type helloFields struct {
	Version  int    `json:"version"`
	Instance uint64 `json:"instance,string"`
	// StatesOutput is false for an earlier page with the same Version, which a gateway refuses.
	StatesOutput bool `json:"statesOutput"`
	// LastTokens has (group, token) pairs. A "mode" has it too.
	LastTokens [][2]string `json:"lastTokens"`
}

type pingFields struct {
	// LinkDelay is half of the least round trip.
	LinkDelay float64 `json:"linkDelay"`
	// WallClockOffset is the gateway's clock minus the page's Unix time, if both directions take LinkDelay. An earlier
	// release omits it.
	WallClockOffset float64 `json:"wallClockOffset"`
	// IsLate says that audio has become overdue.
	IsLate bool `json:"isLate"`
}

// selectionFields belong to "hello" and "selection".
type selectionFields struct {
	Selection client.Selection `json:"selection"`
	// Revision counts the page's changes, so that it can ignore a report that predates its latest one.
	Revision int `json:"revision"`
}

// pressFields belong to "press". "release" and "abandon" set Group, and a repeated "release" also Request.
type pressFields struct {
	Group        string           `json:"group"`
	Request      client.RequestID `json:"request"`
	Priority     client.Priority  `json:"priority"`
	NextSequence uint32           `json:"nextSequence"`
	// SealedToken belongs to the last "release" of a hold that the page has had through this connection alone.
	SealedToken uint64 `json:"sealedToken,string"`
	// DeclinedToken belongs to a "press" whose grant was pre-empted before it reached the page.
	DeclinedToken uint64 `json:"declinedToken,string"`
	IsOrder       bool   `json:"isOrder"`
	// DeadlineMillis belongs to "press". The page no longer waits for an answer then. An earlier release omits it.
	DeadlineMillis *float64 `json:"deadline"`
}

type callFields struct {
	ID     int             `json:"id"`
	Method string          `json:"method"`
	Path   string          `json:"path"`
	Body   json.RawMessage `json:"body"`
	// BearerToken and Content belong to "renew". The page's own key signs the one, which covers the other.
	BearerToken string `json:"bearerToken"`
	Content     string `json:"content"`
}

func parsePageMessage(content []byte) (pageMessage, error) {
	var message pageMessage
	if err := json.Unmarshal(content, &message); err != nil {
		return pageMessage{}, fmt.Errorf("malformed control message: %w", err)
	}
	return message, nil
}

// gatewayMessage is a control message to a page, with a "type" key.
type gatewayMessage map[string]any

// eventMessage is the most frequent control message, and cheaper to encode than a gatewayMessage.
type eventMessage struct {
	Type  string       `json:"type"`
	Event *EventFields `json:"event"`
}

// pongMessage is the most frequent message to an idle page.
type pongMessage struct {
	Type   string  `json:"type"`
	SentAt float64 `json:"sentAt"`
	Now    int64   `json:"now"`
	// IsStalling is the verdict of the stallMeter.
	IsStalling bool `json:"isStalling,omitempty"`
}

// EventFields is a client.Event whose lease is an absolute time.
type EventFields struct {
	Type        client.EventType `json:"type"`
	Group       string           `json:"group"`
	Token       uint64           `json:"token,string"`
	Request     client.RequestID `json:"request,omitempty"`
	Position    int              `json:"position,omitempty"`
	Reason      client.Reason    `json:"reason,omitempty"`
	Talker      string           `json:"talker,omitempty"`
	Priority    client.Priority  `json:"priority,omitempty"`
	IsOrder     bool             `json:"isOrder,omitempty"`
	LeaseExpiry int64            `json:"leaseExpiry,omitempty"`
	Error       string           `json:"error,omitempty"`
	Rejection   string           `json:"rejection,omitempty"`
	FrameCount  int              `json:"frameCount,omitempty"`
	Ticket      []byte           `json:"ticket,omitempty"`
	Alarm       *client.Alarm    `json:"alarm,omitempty"`
	Recording   *recordingFields `json:"recording,omitempty"`
	// RequestsConfirmation asks the page to answer a "burst_ended" with "confirm_end" once it has played the burst.
	RequestsConfirmation bool `json:"requestsConfirmation,omitempty"`
}

// describeEvent converts event, whose Lease counts from occurredAt.
func describeEvent(event client.Event, occurredAt client.Time) EventFields {
	fields := EventFields{
		Type: event.Type, Group: event.Group, Token: event.Token, Request: event.Request,
		Position: event.Position, Reason: event.Reason, Talker: event.Talker, Priority: event.Priority,
		FrameCount: event.FrameCount, Alarm: event.Alarm, Ticket: []byte(event.Ticket), IsOrder: event.IsOrder,
	}
	if event.Lease > 0 {
		fields.LeaseExpiry = convertToMillis(occurredAt.Add(event.Lease))
	}
	if event.Err != nil {
		fields.Error = event.Err.Error()
	}
	if event.Type == client.EventDisconnected {
		fields.Rejection = classifyRejection(event.Err)
	}
	if event.Recording != nil {
		fields.Recording = new(describeRecording(*event.Recording))
	}
	return fields
}

func convertToMillis(instant client.Time) int64 { return time.Duration(instant).Milliseconds() }

// Frame is one Opus packet, in either direction.
type Frame struct {
	Group    string
	Token    uint64
	Sequence uint32
	// TimeMillis is the capture time of a frame from the page, and the expiry of a frame to it.
	TimeMillis int64
	Payload    []byte
}

// Append appends the binary message of f to message.
func (f Frame) Append(message []byte) []byte {
	message = binary.BigEndian.AppendUint64(message, f.Token)
	message = binary.BigEndian.AppendUint32(message, f.Sequence)
	message = binary.BigEndian.AppendUint64(message, uint64(f.TimeMillis))
	message = append(message, byte(len(f.Group)))
	return append(append(message, f.Group...), f.Payload...)
}

// ParseFrame returns a frame whose payload aliases message.
func ParseFrame(message []byte) (Frame, error) {
	if len(message) < frameHeaderSize || len(message) < frameHeaderSize+int(message[frameHeaderSize-1]) {
		return Frame{}, fmt.Errorf("frame message of %d bytes is truncated", len(message))
	}
	payloadOffset := frameHeaderSize + int(message[frameHeaderSize-1])
	return Frame{
		Token:      binary.BigEndian.Uint64(message),
		Sequence:   binary.BigEndian.Uint32(message[8:]),
		TimeMillis: int64(binary.BigEndian.Uint64(message[12:])),
		Group:      string(message[frameHeaderSize:payloadOffset]),
		Payload:    message[payloadOffset:],
	}, nil
}
