package sip

import (
	"errors"
	"maps"
	"time"

	"github.com/emiago/sipgo/sip"
)

// sourceLifetime is how long after an authenticated request its source may send ACK and CANCEL. It exceeds
// joinTimeout and the retransmissions of a rejection.
const sourceLifetime = time.Minute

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
	if !g.admitMessage(message) {
		return nil, nil
	}
	_, isRequest := message.(*sip.Request)
	g.recordReaderUsage(source, isRequest)
	return datagram, nil
}

func (g *Gateway) admitMessage(message sip.Message) bool {
	request, isRequest := message.(*sip.Request)
	if !isRequest {
		return g.findCall(message) != nil
	}
	startsTransaction := !request.IsAck() && !request.IsCancel()
	if startsTransaction {
		if response := g.buildStatelessResponse(request); response != nil {
			sendStatelessResponse(g.socket, request, response)
			return false
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sourceExpiry.Do(func() {
		maps.DeleteFunc(g.admittedSources, func(_ string, at time.Time) bool { return time.Since(at) > sourceLifetime })
	})
	if startsTransaction {
		g.admittedSources[request.Source()] = time.Now()
	}
	if existing := g.calls[getDialogID(request)]; existing != nil {
		return existing.admitRequest(request)
	}
	_, isAdmitted := g.admittedSources[request.Source()]
	return isAdmitted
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
