package reachability

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/transport"
)

const (
	// minUnansweredCount excludes single datagrams, some of which need no answer.
	minUnansweredCount = 2
	// A search starts after this much silence: soon if the address family has not worked within
	// idleTimeout, and otherwise only after the protocol has had time to replace a failed server.
	unprovenSilenceLimit = 250 * time.Millisecond
	provenSilenceLimit   = 1500 * time.Millisecond
	// tunnelDelay is how much longer UDP has to answer, so that loss or a busy server causes no TLS handshakes.
	tunnelDelay = 1250 * time.Millisecond
	// tunnelTimeout is how long a tunnel in use may stay unanswered. A new one then gets a competitor, but has
	// connectTimeout for the five round trips of a proxy, TCP, TLS, the upgrade and its first answer.
	tunnelTimeout  = 5 * time.Second
	connectTimeout = 30 * time.Second
	// A tunnel in use is probed after tunnelProbeDelay of silence, and a replacement is opened after replacementDelay,
	// which leaves time to renew a lease. A TCP connection does not survive a change of address.
	tunnelProbeDelay = 250 * time.Millisecond
	replacementDelay = time.Second
	// retiredTunnelLifetime lets a tunnel deliver what the server sends until it learns the new address.
	retiredTunnelLifetime = 2 * time.Second
	// A search repeats its steps at intervals that rise to maxRetryInterval with the silence.
	minLookupInterval = time.Second
	maxRetryInterval  = 3 * time.Second
)

// destination is a server, or a relay, which has no alternatives.
type destination struct {
	// address is the one that the protocol uses, and path the one to which UDP datagrams go.
	address, path netip.AddrPort
	alternatives  []netip.AddrPort
	url           string
	// wrongLocations has when another server answered at each alternative or URL.
	wrongLocations map[string]clock.Time

	tunnel         Tunnel
	tunnelOpenedAt clock.Time
	// isTunneled means that tunnel has answered. Until then datagrams also go to path.
	isTunneled bool
	// tunnelLostAt is when a tunnel in use ended, or zero once the server has answered again.
	tunnelLostAt clock.Time
	// replacement gets only probes. It becomes tunnel when it answers, or when tunnel ends.
	replacement         Tunnel
	replacementOpenedAt clock.Time

	sentAt clock.Time
	// unansweredCount datagrams were sent since the last answer, the first at silentSince.
	unansweredCount int
	silentSince     clock.Time
	hasAnswered     bool
	// handshake is the latest datagram before the first answer. A new path gets it without the dialer's backoff.
	handshake []byte

	nextProbeAt, nextLocateAt, nextTunnelAt clock.Time
}

func (d *destination) recordSend(now clock.Time, datagram []byte) {
	if d.unansweredCount == 0 {
		d.silentSince = now
	}
	d.sentAt = now
	d.unansweredCount++
	if !d.hasAnswered {
		d.handshake = append(d.handshake[:0], datagram...)
	}
}

func (d *destination) recordAnswer() {
	d.unansweredCount, d.hasAnswered, d.handshake, d.tunnelLostAt = 0, true, nil, 0
}

func (d *destination) closeTunnel() {
	if d.tunnel != nil {
		d.tunnel.Close()
	}
	d.promoteReplacement()
}

func (s *Selector) retireTunnel(d *destination) {
	if d.tunnel != nil {
		s.scheduler.AfterFunc(retiredTunnelLifetime, d.tunnel.Close)
	}
	d.promoteReplacement()
}

func (d *destination) promoteReplacement() {
	d.tunnel, d.tunnelOpenedAt, d.replacement, d.isTunneled = d.replacement, d.replacementOpenedAt, nil, false
}

func (d *destination) closeReplacement() {
	if d.replacement != nil {
		d.replacement.Close()
	}
	d.replacement = nil
}

// openTunnel sends a probe first. The server drops the tunnel's copy of any datagram that also reached it by UDP,
// so only the probe is sure to be answered there.
func (s *Selector) openTunnel(d *destination, retryInterval time.Duration) (Tunnel, clock.Time) {
	now := s.scheduler.Now()
	d.nextTunnelAt = now.Add(max(retryInterval, minLookupInterval))
	opened := s.config.OpenTunnel(d.address, d.url)
	opened.Send(transport.BuildProbe(s.probeIndex))
	return opened, now
}

// checkTunnel probes the tunnel of d, which has been silent for silence, and opens a replacement if that is due.
func (s *Selector) checkTunnel(d *destination, silence time.Duration) {
	now := s.scheduler.Now()
	if d.tunnel == nil || min(silence, now.Sub(d.tunnelOpenedAt)) < tunnelProbeDelay {
		return
	}
	d.tunnel.Send(transport.BuildProbe(s.probeIndex))
	if d.isTunneled && silence >= replacementDelay && d.replacement == nil && now >= d.nextTunnelAt {
		d.replacement, d.replacementOpenedAt = s.openTunnel(d, 0)
	}
}

func (s *Selector) updateAll() {
	s.removeIdle()
	for _, d := range s.destinations {
		isWaiting := d.unansweredCount >= minUnansweredCount || d.unansweredCount > 0 && s.isUDPBlocked()
		// The protocol retransmits for as long as it needs a destination.
		isWaiting = isWaiting && s.scheduler.Since(d.sentAt) < tunnelTimeout
		if isWaiting {
			s.handleSilence(d)
		}
		if d.isTunneled {
			s.probePaths(d, maxRetryInterval)
		}
		s.reopenLostTunnel(d)
		if isWaiting || d.tunnel != nil || d.tunnelLostAt != 0 {
			s.updateTimer.ResetIfEarlier(s.scheduler.Now().Add(updateInterval))
		}
	}
}

// reopenLostTunnel does not wait for unanswered datagrams: a listener sends none for seconds, and would miss a burst.
func (s *Selector) reopenLostTunnel(d *destination) {
	if d.tunnelLostAt != 0 && d.tunnel == nil && d.url != "" && s.scheduler.Now() >= d.nextTunnelAt {
		d.tunnel, d.tunnelOpenedAt = s.openTunnel(d, min(s.scheduler.Since(d.tunnelLostAt)/4, maxRetryInterval))
	}
}

// handleSilence searches for another path to d, unless the cause is d itself and not the network.
func (s *Selector) handleSilence(d *destination) {
	now, familyAnsweredAt := s.scheduler.Now(), *s.getAnswerTime(d.path)
	switch tunnelSilence := now.Sub(max(d.silentSince, d.tunnelOpenedAt)); {
	case d.tunnel == nil || tunnelSilence < tunnelTimeout:
	case d.isTunneled || tunnelSilence >= connectTimeout:
		d.closeTunnel()
	case d.replacement == nil && now >= d.nextTunnelAt, now.Sub(d.replacementOpenedAt) >= tunnelTimeout && d.replacement != nil:
		d.closeReplacement()
		d.replacement, d.replacementOpenedAt = s.openTunnel(d, 0)
	}
	silence, silenceLimit := now.Sub(d.silentSince), unprovenSilenceLimit
	if familyAnsweredAt != 0 && now.Sub(familyAnsweredAt) < idleTimeout {
		silenceLimit = provenSilenceLimit
	}
	s.checkTunnel(d, silence)
	switch {
	case d.isTunneled, silence < silenceLimit && !s.isUDPBlocked():
		return
	case familyAnsweredAt > d.silentSince && !s.isUDPBlocked():
		d.unansweredCount = 0
		return
	}
	retryInterval := min(silence/4, maxRetryInterval)
	s.probePaths(d, retryInterval)
	if now >= d.nextLocateAt {
		d.nextLocateAt = now.Add(max(retryInterval, minLookupInterval))
		s.config.Locate(d.address)
	}
	isUDPSilent := now.Sub(max(d.silentSince, s.getUDPAnswerTime())) >= silenceLimit+tunnelDelay
	canOpen := d.tunnel == nil && d.url != "" && now >= d.nextTunnelAt
	if canOpen && (isUDPSilent || s.isUDPBlocked()) {
		d.tunnel, d.tunnelOpenedAt = s.openTunnel(d, retryInterval)
		if d.handshake != nil {
			d.tunnel.Send(d.handshake)
		}
	}
}

// probePaths probes every UDP address of d, at most once per interval.
func (s *Selector) probePaths(d *destination, interval time.Duration) {
	if s.scheduler.Now() < d.nextProbeAt {
		return
	}
	d.nextProbeAt = s.scheduler.Now().Add(interval)
	probe := transport.BuildProbe(s.probeIndex)
	s.socket.SendDatagram(d.address, probe)
	for _, alternative := range d.alternatives {
		s.socket.SendDatagram(alternative, probe)
	}
}
