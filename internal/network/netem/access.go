package netem

import (
	"net/netip"
	"time"
)

// AccessProfile describes what lies between a handset and the network, in addition to a Link in
// each direction. The zero value has no effect.
type AccessProfile struct {
	Schedule Schedule
	DRX      DRX
	NAT      NATProfile
}

// IsZero reports whether the profile has no effect.
func (p AccessProfile) IsZero() bool {
	return !p.Schedule.IsLimited() && p.DRX.Cycle == 0 && p.NAT.FilteringFraction+p.NAT.SymmetricFraction == 0
}

// Access is the radio of one handset and the NAT behind it. It is not safe for concurrent use.
// Send, Receive and Transmit of a nil Access apply only the link.
type Access struct {
	// Seed is the argument of NewAccess.
	Seed  uint64
	NAT   *NAT
	radio *Radio
	// scheduleStart is the time zero of radio.
	scheduleStart time.Duration
	heldUntil     time.Duration
}

// NewAccess returns an access network whose schedule has not started.
func NewAccess(profile AccessProfile, seed uint64) *Access {
	return &Access{
		Seed:          seed,
		NAT:           NewNAT(profile.NAT.SelectType(seed), profile.NAT.Timeout),
		radio:         NewRadio(profile.Schedule, profile.DRX, seed),
		scheduleStart: Never / 4,
	}
}

// StartSchedule makes outages and traces apply from start on. It may be called once.
func (a *Access) StartSchedule(start time.Duration) {
	shift := a.scheduleStart - start
	a.radio.wakeTime += shift
	a.radio.lastActivity += shift
	a.scheduleStart = start
}

// HoldUntil keeps the datagrams of both directions until end.
func (a *Access) HoldUntil(end time.Duration) { a.heldUntil = max(a.heldUntil, end) }

// Send returns the outcome of a datagram of size bytes that the handset sends over link at now, and
// the source that destination sees.
func (a *Access) Send(link *Link, now time.Duration, destination netip.AddrPort, size int) (Delivery, Binding) {
	delivery := a.Transmit(Uplink, link, now, size)
	if a == nil || delivery.Count == 0 {
		return delivery, 0
	}
	return delivery, a.NAT.MapOutbound(destination, now+delivery.Delays[0])
}

// Receive returns the outcome of a datagram of size bytes that reaches the NAT's binding at now.
func (a *Access) Receive(link *Link, now time.Duration, source netip.AddrPort, binding Binding, size int) Delivery {
	if a != nil && !a.NAT.AcceptsInbound(source, binding, now) {
		return Delivery{}
	}
	return a.Transmit(Downlink, link, now, size)
}

// Transmit is like Send and Receive for a packet that the NAT lets pass.
func (a *Access) Transmit(direction Direction, link *Link, now time.Duration, size int) Delivery {
	if a == nil {
		return link.Transmit()
	}
	holdTime := max(a.heldUntil-now, 0)
	wait, isDelivered := a.radio.Transmit(direction, now+holdTime-a.scheduleStart, size)
	if !isDelivered {
		return Delivery{}
	}
	return link.Transmit().AddDelay(holdTime + wait)
}
