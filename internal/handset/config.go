package handset

import (
	"errors"
	"fmt"
	"net/netip"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

const (
	// MaxFramesPerDatagram is the largest Config.FramesPerDatagram.
	MaxFramesPerDatagram = 6
)

// Errors of the methods of Handset.
var (
	ErrClosed           = errors.New("the handset is closed")
	ErrNotJoined        = errors.New("the handset has not joined the group")
	ErrTooManyGroups    = fmt.Errorf("a handset can join at most %d groups", subscription.MaxGroupsPerHandset)
	ErrAlreadyPressed   = errors.New("the handset already has an open request in the group")
	ErrInvalidPriority  = fmt.Errorf("priority must be between %d and %d", PriorityNormal, PriorityEmergency)
	ErrNotHolder        = errors.New("the handset does not hold the floor")
	ErrFrameTooLarge    = fmt.Errorf("a frame must be at most %d bytes", wire.MaxFramePayloadSize)
	ErrFrameRateTooHigh = errors.New("frames are sent much faster than one per 20 ms")
)

// Config configures a Handset.
type Config struct {
	Credentials *identity.Credentials
	// Servers lists bootstrap addresses. One that answers is enough. It may be empty with RefreshServers.
	Servers []netip.AddrPort
	// RefreshServers, if not nil, returns the current bootstrap addresses. It is called while a
	// bootstrap address does not answer, and must not block.
	RefreshServers func() []netip.AddrPort
	// Site names the nearest site. It may be empty, which can add a hop between sites.
	Site string
	// FramesPerDatagram is how many frames the handset collects before it sends them. Zero adapts
	// the number to the path.
	FramesPerDatagram int
	// UseHomeServer receives all groups through one server and one standby. That needs fewer
	// sessions, and is off because the extra hop costs server CPU and delay. Turn it on for a
	// handset in very many groups. See journal/media-topology.md.
	UseHomeServer bool
	// ImmediatePlayout delivers frames as soon as they are in order. It saves the delay of the
	// jitter buffer, and is off because playback then follows the network's jitter. Turn it on if
	// the application has its own jitter buffer. See journal/playout.md.
	ImmediatePlayout bool
	// PlaysAtOnce, PrefetchMissed and ReportsPlayout are those of client.Config.
	PlaysAtOnce    bool
	PrefetchMissed bool
	ReportsPlayout bool
	// Instance identifies this run of the program to floor controllers. Zero selects a random
	// value. Handsets that pass a press to each other with Resume share it.
	Instance uint64
	Relay    RelayConfig
	// SavedAlarms and SaveAlarms are Saved and Save of alarmclient.SenderConfig.
	SavedAlarms []byte
	SaveAlarms  func(state []byte)
	// SavedBursts is the latest argument of SaveBursts, which is Save of recordingclient.Config, in an earlier run.
	SavedBursts []byte
	SaveBursts  func(state []byte)
	// SavedReceipts and SaveReceipts are the same for what the handset has played.
	SavedReceipts []byte
	SaveReceipts  func(state []byte)
	// OnEvent and OnFrame may be nil, and may call the methods of the Handset.
	OnEvent func(Event)
	OnFrame func(Frame)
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

func (c *Config) validate() error {
	switch {
	case c.Credentials == nil || c.Credentials.IsServer():
		return errors.New("the credentials of a handset are required")
	case c.Credentials.PrivateKey == nil:
		return errors.New("the credentials have no private key")
	case len(c.Servers) == 0 && c.RefreshServers == nil:
		return errors.New("at least one server address is required")
	case c.FramesPerDatagram < 0 || c.FramesPerDatagram > MaxFramesPerDatagram:
		return fmt.Errorf("FramesPerDatagram is %d; it must be between 0 and %d", c.FramesPerDatagram, MaxFramesPerDatagram)
	case len(c.Site) > identity.MaxNameLength:
		return fmt.Errorf("the site name has %d bytes; the limit is %d", len(c.Site), identity.MaxNameLength)
	}
	return nil
}
