// Package reachability chooses how a handset's datagrams reach each server: by UDP to the address
// that routes name, by UDP to another address of that server, or through a tunnel. The protocol above
// it always uses the first. The package is deterministic and does no I/O; see docs/transport.md.
package reachability

import (
	"cmp"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/transport"
)

const (
	updateInterval = 250 * time.Millisecond
	// idleTimeout exceeds the interval of every refresh. An unused destination is then forgotten.
	idleTimeout = 30 * time.Second
	// maxDestinations bounds the state. Further destinations get plain UDP.
	maxDestinations = 1024
	// maxAlternatives bounds the probes for one destination. The newest addresses are kept.
	maxAlternatives = 8
)

// Tunnel carries the datagrams of one server. Its methods do not block.
type Tunnel interface {
	Send(datagram []byte)
	Close()
}

// Config connects a Selector to its driver, which must not call back from within these functions.
type Config struct {
	// Locate asks for calls of AddLocation. It is repeated while address is silent.
	Locate func(address netip.AddrPort)
	// OpenTunnel starts to connect. The driver then calls HandleTunnelDatagram and HandleTunnelEnd.
	OpenTunnel func(address netip.AddrPort, url string) Tunnel
	// OnPathChange runs from a timer after a server has begun to see another source address.
	OnPathChange func()
}

// Selector is a machine.Sender in front of a handset's UDP socket. It is not safe for concurrent use.
type Selector struct {
	config       Config
	scheduler    *clock.Scheduler
	socket       machine.Sender
	logger       *slog.Logger
	probeIndex   uint32
	destinations []*destination
	updateTimer  *clock.Timer
	changeTimer  *clock.Timer
	// The times at which any destination last answered in each way, or zero.
	ipv4AnsweredAt, ipv6AnsweredAt, tunnelAnsweredAt clock.Time
}

// New returns a selector that sends through env.Sender.
func New(env machine.Environment, config Config) *Selector {
	s := &Selector{
		config: config, scheduler: env.Scheduler, socket: env.Sender,
		logger: env.Logger, probeIndex: env.Random.Uint32(),
	}
	s.updateTimer, s.changeTimer = env.Scheduler.NewTimer(s.updateAll), env.Scheduler.NewTimer(config.OnPathChange)
	return s
}

func (s *Selector) findDestination(address netip.AddrPort) *destination {
	for _, candidate := range s.destinations {
		if candidate.address == address {
			return candidate
		}
	}
	return nil
}

// SendDatagram implements machine.Sender.
func (s *Selector) SendDatagram(address netip.AddrPort, datagram []byte) {
	now, d := s.scheduler.Now(), s.findDestination(address)
	if d == nil {
		if s.removeIdle(); len(s.destinations) == maxDestinations {
			s.socket.SendDatagram(address, datagram)
			return
		}
		d = &destination{address: address, path: address}
		s.destinations = append(s.destinations, d)
		if s.isUDPBlocked() {
			s.updateTimer.ResetAt(now)
		}
	}
	d.recordSend(now, datagram)
	if d.unansweredCount >= minUnansweredCount {
		s.updateTimer.ResetIfEarlier(now.Add(updateInterval))
	}
	if d.tunnel != nil {
		d.tunnel.Send(datagram)
	}
	if !d.isTunneled {
		s.socket.SendDatagram(d.path, datagram)
	}
}

// HandleUDPDatagram must see each datagram from the socket. It returns false for one that the
// protocol must not get.
func (s *Selector) HandleUDPDatagram(now clock.Time, source netip.AddrPort, datagram []byte) (isForProtocol bool) {
	isProbeAnswer := transport.IsProbeAnswer(datagram, s.probeIndex)
	for _, d := range s.destinations {
		isOnPath := source == d.path && !d.isTunneled
		// Only a probe's answer proves that a new path works in both directions.
		// The server's own address is preferred, because another address of its name may be another server's.
		isNewPath := isProbeAnswer && !isOnPath &&
			(source == d.address || (d.isTunneled || d.unansweredCount > 0) && slices.Contains(d.alternatives, source))
		if isNewPath {
			s.logger.Info("reaching a server by UDP", "server", d.address, "address", source)
			d.path = source
			s.changeTimer.ResetAt(now)
			if d.handshake != nil {
				s.socket.SendDatagram(source, d.handshake)
			}
		}
		if isOnPath || isNewPath {
			*s.getAnswerTime(source) = now
			d.recordAnswer()
			d.closeReplacement()
			s.retireTunnel(d)
		}
	}
	return !isProbeAnswer
}

// HandleTunnelDatagram must be called for each datagram from tunnel.
func (s *Selector) HandleTunnelDatagram(address netip.AddrPort, tunnel Tunnel) {
	d, now := s.findDestination(address), s.scheduler.Now()
	switch {
	case d == nil, d.tunnel != tunnel && d.replacement != tunnel:
		return
	case d.replacement == tunnel:
		s.retireTunnel(d)
	case now.Sub(d.replacementOpenedAt) >= tunnelProbeDelay:
		d.closeReplacement() // An earlier datagram may have been received before the change of address.
	}
	if !d.isTunneled {
		s.logger.Warn("UDP gets no answer; reaching a server through its HTTP listener", "server", address, "url", d.url)
		d.isTunneled = true
		s.changeTimer.ResetAt(now)
	}
	s.tunnelAnsweredAt = now
	d.recordAnswer()
}

// HandleTunnelEnd reports that tunnel has failed or was closed.
func (s *Selector) HandleTunnelEnd(address netip.AddrPort, tunnel Tunnel) {
	if d := s.findDestination(address); d != nil && d.tunnel == tunnel {
		if d.isTunneled {
			d.tunnelLostAt = s.scheduler.Now()
			s.updateTimer.ResetAfter(0)
		}
		d.closeTunnel()
	} else if d != nil && d.replacement == tunnel {
		d.closeReplacement()
	}
}

// HandleNetworkChange replaces the tunnels, whose connections may belong to the former address, and tests UDP.
func (s *Selector) HandleNetworkChange() {
	for _, d := range s.destinations {
		d.closeReplacement()
		d.nextProbeAt, d.nextLocateAt, d.nextTunnelAt = 0, 0, 0
		if d.isTunneled {
			d.replacement, d.replacementOpenedAt = s.openTunnel(d, 0)
		} else {
			d.closeTunnel()
		}
	}
	s.updateTimer.ResetAfter(0)
}

// AddLocation gives further UDP addresses at which the server with address may answer, and the base URL
// of its HTTP listener. An empty url keeps the previous one.
func (s *Selector) AddLocation(address netip.AddrPort, alternatives []netip.AddrPort, url string) {
	d := s.findDestination(address)
	if d == nil {
		return
	}
	for _, alternative := range alternatives[:min(len(alternatives), maxAlternatives)] {
		if alternative != address && !slices.Contains(d.alternatives, alternative) && !s.isWrong(d, alternative.String()) {
			d.alternatives, d.nextProbeAt = append(d.alternatives, alternative), 0
		}
	}
	if s.isWrong(d, url) {
		url = ""
	}
	d.alternatives, d.url = d.alternatives[max(len(d.alternatives)-maxAlternatives, 0):], cmp.Or(url, d.url)
	s.updateTimer.ResetAfter(0)
}

// HandleWrongPeer reports that another server has answered for address. If that was through an alternative or a
// tunnel, which a name with several addresses can cause, that location is not used for idleTimeout.
func (s *Selector) HandleWrongPeer(address netip.AddrPort) {
	d := s.findDestination(address)
	if d == nil || !d.isTunneled && d.path == address {
		return
	}
	if d.wrongLocations == nil {
		d.wrongLocations = map[string]clock.Time{}
	}
	if d.isTunneled {
		d.wrongLocations[d.url], d.url = s.scheduler.Now(), ""
		d.closeReplacement()
		d.closeTunnel()
		return
	}
	d.wrongLocations[d.path.String()] = s.scheduler.Now()
	d.alternatives = slices.DeleteFunc(d.alternatives, func(other netip.AddrPort) bool { return other == d.path })
	d.path = address
}

func (s *Selector) isWrong(d *destination, location string) bool {
	maps.DeleteFunc(d.wrongLocations, func(_ string, at clock.Time) bool { return s.scheduler.Since(at) >= idleTimeout })
	_, isWrong := d.wrongLocations[location]
	return isWrong
}

// UsesTunnel reports whether any server is reached through a tunnel.
func (s *Selector) UsesTunnel() bool {
	return slices.ContainsFunc(s.destinations, func(d *destination) bool { return d.isTunneled })
}

func (s *Selector) getAnswerTime(path netip.AddrPort) *clock.Time {
	if path.Addr().Is4() {
		return &s.ipv4AnsweredAt
	}
	return &s.ipv6AnsweredAt
}

func (s *Selector) getUDPAnswerTime() clock.Time { return max(s.ipv4AnsweredAt, s.ipv6AnsweredAt) }

// isUDPBlocked reports whether the latest answer came through a tunnel.
func (s *Selector) isUDPBlocked() bool { return s.tunnelAnsweredAt > s.getUDPAnswerTime() }

func (s *Selector) removeIdle() {
	s.destinations = slices.DeleteFunc(s.destinations, func(d *destination) bool {
		if s.scheduler.Since(d.sentAt) < idleTimeout {
			return false
		}
		d.closeReplacement()
		d.closeTunnel()
		return true
	})
}
