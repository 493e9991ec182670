package netem

import (
	"maps"
	"net/netip"
	"time"
)

// NATType is the behavior of a NAT, in the terms of RFC 4787.
type NATType int

const (
	// NoNAT passes every datagram.
	NoNAT NATType = iota
	// FilteringNAT has endpoint-independent mapping, and address- and port-dependent filtering.
	FilteringNAT
	// SymmetricNAT also has address- and port-dependent mapping.
	SymmetricNAT
)

// NATProfile describes the NATs of a population of handsets. The zero value has none.
type NATProfile struct {
	// FilteringFraction and SymmetricFraction are disjoint shares of the handsets.
	FilteringFraction, SymmetricFraction float64
	// Timeout is how long a mapping outlasts its latest outbound datagram.
	Timeout time.Duration
}

// SelectType returns the NAT of the handset with the given seed.
func (p NATProfile) SelectType(seed uint64) NATType {
	switch sample := newRandom(seed, natStream).Float64(); {
	case sample < p.FilteringFraction:
		return FilteringNAT
	case sample < p.FilteringFraction+p.SymmetricFraction:
		return SymmetricNAT
	default:
		return NoNAT
	}
}

// Binding numbers the external addresses of one NAT. Zero is the handset's own address, and the
// owner of the NAT gives each other number an address. A NAT never reuses a number.
type Binding uint32

// NAT is the translation table in front of one handset. It is not safe for concurrent use.
type NAT struct {
	// OnExpiry, if not nil, is told of bindings other than zero some time after they have expired.
	OnExpiry func(Binding)

	natType     NATType
	timeout     time.Duration
	mappings    map[netip.AddrPort]mapping
	lastBinding Binding
}

type mapping struct {
	binding Binding
	// validity starts when the first outbound datagram has crossed the handset's link.
	validity Interval
}

// NewNAT returns a NAT without mappings.
func NewNAT(natType NATType, timeout time.Duration) *NAT {
	return &NAT{natType: natType, timeout: timeout, mappings: map[netip.AddrPort]mapping{}}
}

// Reset removes all mappings, as a move to another network does.
func (n *NAT) Reset() { n.removeExpired(Never) }

// MapOutbound returns the source of a datagram for destination that reaches the NAT at at.
func (n *NAT) MapOutbound(destination netip.AddrPort, at time.Duration) Binding {
	if n.natType == NoNAT {
		return 0
	}
	current, isMapped := n.mappings[destination]
	if !isMapped || current.validity.End <= at {
		n.removeExpired(at)
		if n.natType == SymmetricNAT {
			n.lastBinding++
		}
		current = mapping{n.lastBinding, Interval{at, at}}
	}
	current.validity = Interval{min(current.validity.Start, at), max(current.validity.End, at+n.timeout)}
	n.mappings[destination] = current
	return current.binding
}

// AcceptsInbound reports whether a datagram from source to binding passes at at.
func (n *NAT) AcceptsInbound(source netip.AddrPort, binding Binding, at time.Duration) bool {
	if n.natType == NoNAT {
		return binding == 0
	}
	current, isMapped := n.mappings[source]
	return isMapped && current.binding == binding && current.validity.Start <= at && at < current.validity.End
}

func (n *NAT) removeExpired(at time.Duration) {
	maps.DeleteFunc(n.mappings, func(_ netip.AddrPort, current mapping) bool {
		isExpired := current.validity.End <= at
		if isExpired && current.binding != 0 && n.OnExpiry != nil {
			n.OnExpiry(current.binding)
		}
		return isExpired
	})
}
