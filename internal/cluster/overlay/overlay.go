// Package overlay is the one-hop ring of servers: membership, placement, range locations, sessions
// between servers and failure detection. It says where replicas should be and where they were last
// seen. It has no authority: a stale or wrong view costs time, never a promise.
//
// The package is deterministic and not safe for concurrent use.
package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// MaxRangeCount is the largest number of ranges of an overlay.
	MaxRangeCount = 65536
	// MaxMemberCount bounds the membership table, servers that have left included.
	MaxMemberCount = 16384
	// DefaultHoldDown is the default of Config.HoldDown.
	DefaultHoldDown = time.Minute

	// tickInterval aligns all periodic work, so that an idle server wakes up rarely.
	tickInterval = 250 * time.Millisecond
)

// Config describes this server and how it finds the others.
type Config struct {
	// Name is the name in the server's certificate.
	Name string
	Site string
	// Address is where other nodes reach this server's UDP socket.
	Address netip.AddrPort
	// URL is the base URL of this server's HTTP listener. It may be empty.
	URL string
	// RangeCount is fixed when the overlay is initialized.
	RangeCount int
	// Members is the initial membership table: the founders (Name, Site and Address suffice), or
	// the result of Members before a restart. It may include this server, and may be empty.
	Members []Member
	// Bootstrap lists addresses of running servers. One that answers is enough.
	Bootstrap []netip.AddrPort
	// State is the initial state of this server.
	State State
	// HoldDown is how long a server is unreachable or stalled before placement excludes it.
	// Zero means DefaultHoldDown.
	HoldDown time.Duration
	// HasDurableMarker says that the server's stores keep their lineage across a reboot.
	HasDurableMarker bool
}

// Stats holds counters since the start of the server.
type Stats struct {
	PingsSent        uint64
	RecordsSent      uint64
	DigestsSent      uint64
	DownDeclarations uint64
	DetoursStarted   uint64
}

// Overlay is one server's view of the ring.
type Overlay struct {
	env        machine.Environment
	endpoint   *transport.Endpoint
	config     Config
	stats      Stats
	ticker     *clock.Timer
	nextTickAt clock.Time

	membership
	linkTable
	alertState
	gossipState
	rumorTable
	joinState
	conflictState
	versionState
	peerClocks
	descriptors []RangeDescriptor
	placements  map[wire.RangeID][]wire.ID
	digest      digest

	pinnedDescriptors map[wire.RangeID]*RangeDescriptor
	// getMinIssuedAt may be nil.
	getMinIssuedAt func(server string) (unixSeconds int64)
}

// New returns an overlay that starts to join at the next Advance of the scheduler.
func New(env machine.Environment, endpoint *transport.Endpoint, config Config) (*Overlay, error) {
	if config.RangeCount < 1 || config.RangeCount > MaxRangeCount {
		return nil, fmt.Errorf("overlay: RangeCount is %d, expected 1 to %d", config.RangeCount, MaxRangeCount)
	}
	if config.Name == "" || !config.Address.IsValid() {
		return nil, errors.New("overlay: Name and Address are required")
	}
	config.HoldDown = cmp.Or(config.HoldDown, DefaultHoldDown)
	o := &Overlay{
		env:         env,
		endpoint:    endpoint,
		config:      config,
		descriptors: make([]RangeDescriptor, config.RangeCount),
		placements:  map[wire.RangeID][]wire.ID{},

		versionState:      versionState{clusterVersion: wire.MinProtocolVersion},
		pinnedDescriptors: map[wire.RangeID]*RangeDescriptor{},
	}
	o.initializeLinks()
	o.initializeGossip()
	o.initializeMembership()
	o.initializeJoin()
	o.config.Members = nil
	transport.HandleProto(endpoint, wire.KindOverlayPing, transport.FromServers, o.handlePing)
	transport.HandleProto(endpoint, wire.KindOverlayUpdate, transport.FromServers, o.handleUpdate)
	transport.HandleProto(endpoint, wire.KindOverlayDigest, transport.FromServers, o.handleDigest)
	transport.HandleProto(endpoint, wire.KindOverlayConflict, transport.FromServers, o.handleConflict)
	endpoint.Handle(wire.KindOverlayDetour, transport.FromServers, o.handleDetourMessage)
	o.ticker, o.nextTickAt = env.Scheduler.AfterFunc(0, o.handleTick), env.Scheduler.Now()
	return o, nil
}

// RangeCount returns the number of ranges into which the ring is cut.
func (o *Overlay) RangeCount() int { return o.config.RangeCount }

// Stats returns the counters.
func (o *Overlay) Stats() Stats { return o.stats }

func (o *Overlay) handleTick() {
	// Servers with similar wall clocks tick together, so one wake-up receives many heartbeats. Only
	// the phase comes from the wall clock: the delay is always 0.5 to 1.5 times tickInterval.
	wallTime := o.env.WallClock()
	o.updateLateness(o.env.Scheduler.Since(o.nextTickAt))
	o.nextTickAt = o.env.Scheduler.Now().Add(wallTime.Add(tickInterval).Round(tickInterval).Sub(wallTime))
	o.ticker.ResetAt(o.nextTickAt)
	o.refuteIfRequired()
	o.confirmFailures()
	o.maintainBootstrapSessions()
	o.continueJoin()
	o.updateClusterVersion()
	o.selectNeighbors()
	o.maintainLinks()
	o.assessOwnLink()
	o.runAntiEntropy()
}
