package sip

import (
	"errors"

	"github.com/emiago/sipgo/sip"
)

// filterDatagram returns datagram if it may reach the transaction layer, and otherwise nil.
//
// That layer keeps state for every request and source address, and retransmits its responses. So
// everything from a caller that has not authenticated is answered here, once and without state
// (RFC 3261, section 26.3.2.4).
func (g *Gateway) filterDatagram(properties sip.TransportReadProps, datagram []byte) ([]byte, error) {
	source := properties.RemoteAddr.String()
	message, err := sip.ParseMessage(datagram)
	if err != nil || message.Via() == nil || message.From() == nil || message.To() == nil ||
		message.CallID() == nil || message.CSeq() == nil {
		return nil, nil //nolint:nilerr // An error would stop the listener.
	}
	message.SetSource(source)
	if request, isRequest := message.(*sip.Request); isRequest && !request.IsAck() && !request.IsCancel() {
		if response := g.buildStatelessResponse(request); response != nil {
			_, _ = g.socket.WriteTo([]byte(response.String()), properties.RemoteAddr) // The caller retransmits.
			return nil, nil
		}
		g.admittedSources[source] = true
	}
	if !g.admittedSources[source] {
		return nil, nil
	}
	return datagram, nil
}

// buildStatelessResponse returns nil for an authenticated INVITE and for a request within a call.
// The random tag that the gateway gave to the dialog authenticates the latter.
func (g *Gateway) buildStatelessResponse(request *sip.Request) *sip.Response {
	isInDialog := request.To().Params.Has("tag")
	switch {
	case request.Method == sip.REGISTER, request.Method == sip.INVITE && !isInDialog:
		return g.buildAuthenticationResponse(request)
	case (isInDialog || request.Method == sip.BYE || request.Method == sip.INFO) && g.findCall(request) == nil:
		return buildResponse(request, sip.StatusCallTransactionDoesNotExists)
	case request.Method == sip.INVITE, request.Method == sip.BYE, request.Method == sip.INFO:
		return nil
	case request.Method == sip.OPTIONS:
		return buildResponse(request, sip.StatusOK, newAllowHeader())
	default:
		return buildResponse(request, sip.StatusMethodNotAllowed, newAllowHeader())
	}
}

func (g *Gateway) buildAuthenticationResponse(request *sip.Request) *sip.Response {
	_, err := g.authenticator.verifyRequest(request)
	switch {
	case errors.Is(err, errWrongPassword):
		g.failureLog.Do(func() { g.logger.Warn("SIP authentication failed", "source", request.Source(), "error", err) })
		return buildResponse(request, sip.StatusForbidden)
	case err != nil:
		return g.authenticator.buildChallenge(request, errors.Is(err, errStaleNonce))
	case request.Method == sip.REGISTER:
		// Many phones call only once registered. The gateway places no calls, so it stores no binding.
		response := buildResponse(request, sip.StatusOK)
		sip.CopyHeaders("Contact", request, response)
		sip.CopyHeaders("Expires", request, response)
		return response
	default:
		return nil
	}
}
