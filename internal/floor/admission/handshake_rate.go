package admission

import "ringtalk/internal/network/transport"

// Rates of handshakes per second. Each one causes about ten datagrams, with the subscriptions that follow it.
const (
	minHandshakeRate     = 25
	initialHandshakeRate = 200
	// The factors apply per sample.
	handshakeRateIncrease = 1.15
	handshakeRateDecrease = 0.7
	// maxHandshakeLoad is the share of the capacity that handshakes may fill.
	maxHandshakeLoad = 0.9
	// From maxHandshakeUtilization on, the rate returns to the initial one. The capacity does not show that load in
	// time, because it is a median, and a handshake costs as much processor time as dozens of datagrams.
	maxHandshakeUtilization = 0.7
	// A busy link is taken to overflow if it loses heavyLossShare of the incoming datagrams, or lightLossShare with
	// some from servers, whose links are otherwise lossless.
	heavyLossShare = 0.1
	lightLossShare = 0.02
)

// mayOverflow reports whether the losses between start and end suggest a full link. During a mass reconnection they are
// the only evidence, since a session that began behind a queue does not show its delay.
func mayOverflow(start, end *transport.Stats, carriedRate float64) bool {
	lossShare := computeLossShare(end.DatagramsMissing-start.DatagramsMissing, end.DatagramsReceived-start.DatagramsReceived)
	return carriedRate >= minCongestedRate &&
		(lossShare >= heavyLossShare || lossShare >= lightLossShare && end.ServerDatagramsMissing > start.ServerDatagramsMissing)
}

// updateHandshakeRate sets the rate for the next sample. It exceeds the initial one only while handshakes use it and the
// server has carried them, so that a mass reconnection takes only what calls leave.
func (s *Service) updateHandshakeRate(completedRate, carriedRate float64, isOverflowing bool) {
	rate, isUsed := s.handshakeRate, s.endpoint.HasHandshakeBacklog() || completedRate > s.handshakeRate/2
	switch {
	case isOverflowing || s.link.isCongested():
		rate *= handshakeRateDecrease
	case s.gauge.hasReached(maxHandshakeLoad):
		rate /= handshakeRateIncrease
	case s.gauge.latest.Utilization >= maxHandshakeUtilization:
		rate = min(rate*handshakeRateIncrease, max(rate*handshakeRateDecrease, initialHandshakeRate))
	case isUsed && carriedRate < s.link.rate/2:
		rate *= handshakeRateIncrease * handshakeRateIncrease
	case isUsed:
		rate *= handshakeRateIncrease
	default:
		rate = min(rate*handshakeRateIncrease, max(rate/handshakeRateIncrease, initialHandshakeRate))
	}
	s.setHandshakeRate(min(max(rate, minHandshakeRate), transport.MaxHandshakeRate))
}

func (s *Service) setHandshakeRate(rate float64) {
	s.handshakeRate = rate
	s.endpoint.SetHandshakeRate(rate)
}
