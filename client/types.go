package client

import (
	"time"

	"ringtalk/internal/handset"
)

// FrameDuration is the duration of the audio in one frame.
const FrameDuration = 20 * time.Millisecond

// Priority orders floor requests; a higher value wins.
type Priority uint8

// The priorities of a floor request. Only PriorityEmergency pre-empts a holder.
const (
	PriorityNormal    = Priority(handset.PriorityNormal)
	PriorityHigh      = Priority(handset.PriorityHigh)
	PriorityEmergency = Priority(handset.PriorityEmergency)
)

// RequestID identifies one press among those of a handset instance.
type RequestID uint64

// Frame is 20 ms of audio, delivered at the moment when it must be played.
type Frame struct {
	Group    string
	Token    uint64
	Sequence uint32
	// Payload is valid only during the callback.
	Payload []byte
	// Delay is the estimated time since capture.
	Delay time.Duration
	// Lifetime is how long from now the frame may still be played. An application that buffers
	// frames must discard it afterwards, because another handset may hold the floor by then.
	Lifetime time.Duration
	// Relayed reports that a relay handset delivered the frame.
	Relayed bool
}

// RelayConfig says how much a handset may forward to other members of a large group.
type RelayConfig struct {
	// UplinkBitsPerSecond is the budget for relaying. Zero opts out, as on a low battery.
	UplinkBitsPerSecond int
}

// Stats holds a handset's counters since its creation.
type Stats struct {
	DatagramsSent     uint64
	DatagramsReceived uint64
	BytesSent         uint64
	BytesReceived     uint64
	FramesPlayed      uint64
	// RelayDatagramsSent and RelayBytesSent count what the handset forwarded to its children,
	// with IP and UDP headers.
	RelayDatagramsSent uint64
	RelayBytesSent     uint64
	// RelaysBypassed counts the relays that this handset left because they failed.
	RelaysBypassed uint64
}
