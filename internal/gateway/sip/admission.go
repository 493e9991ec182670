package sip

import (
	"errors"
	"slices"
	"strconv"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/signaling"
)

// defaultRegistrationSeconds applies to a REGISTER that requests no duration.
const defaultRegistrationSeconds = 3600

// handleRequest answers everything from a caller that has not authenticated once and without state. The secret tag
// that the gateway gave to a dialog authenticates the requests within it.
func (g *Gateway) handleRequest(request *signaling.Request) {
	switch method := request.Method; {
	case !slices.Contains(allowedMethods, method.String()):
		request.Respond(request.BuildResponse(sip.StatusMethodNotAllowed, newAllowHeader()))
	case method == sip.REGISTER, method == sip.INVITE && !request.IsInDialog():
		g.authenticateRequest(request)
	case method == sip.OPTIONS && !request.IsInDialog():
		g.serverProbe.check(func(err error) { request.Respond(buildOptionsResponse(request, err)) })
	case !request.IsInDialog() || !g.queueRequest(request):
		request.Respond(request.BuildResponse(sip.StatusCallTransactionDoesNotExists))
	}
}

// queueRequest passes request to its call in order of arrival, so that no key is overtaken by the next one or by a
// BYE. It reports whether there is such a call.
func (g *Gateway) queueRequest(request *signaling.Request) (hasCall bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	existing := g.calls[request.GetDialogID()]
	switch {
	case existing == nil:
		return false
	case len(existing.requests) == cap(existing.requests): // The caller retransmits, or times out.
	case request.IsAck() || request.Retain():
		existing.requests <- request
	}
	return true
}

func (g *Gateway) authenticateRequest(request *signaling.Request) {
	username, nonce, err := g.authenticator.verifyRequest(request.Request, request.Source.Addr())
	switch {
	case errors.Is(err, errWrongPassword):
		g.failureLog.Do(func() { g.logger.Warn("SIP authentication failed", "source", request.Source, "error", err) })
		request.Respond(request.BuildResponse(sip.StatusForbidden))
	case err == nil && request.Method == sip.REGISTER:
		request.Respond(buildRegistrationResponse(request))
	case err == nil && g.authenticator.consumeNonce(nonce):
		if request.Retain() {
			go g.handleInvite(request, username)
		}
	case err == nil && g.isMergedInvite(request):
		request.Respond(request.BuildResponse(sip.StatusLoopDetected))
	default:
		challenge := g.authenticator.buildChallenge(request.Source.Addr(), !errors.Is(err, errNoCredentials))
		request.Respond(request.BuildResponse(sip.StatusUnauthorized, challenge))
	}
}

// isMergedInvite reports whether a call's INVITE has arrived again on another path (RFC 3261, section 8.2.2.2).
func (g *Gateway) isMergedInvite(invite *signaling.Request) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	merged := invite.GetDialogID()
	for id, existing := range g.calls {
		if id.CallID == merged.CallID && id.RemoteTag == merged.RemoteTag &&
			existing.invite.CSeq().SeqNo == invite.CSeq().SeqNo {
			return true
		}
	}
	return false
}

// buildRegistrationResponse confirms each contact (RFC 3261, section 10.3), because many phones call only once
// registered. The gateway places no calls, so it stores no binding.
func buildRegistrationResponse(request *signaling.Request) *sip.Response {
	response, defaultSeconds := request.BuildResponse(sip.StatusOK), strconv.Itoa(defaultRegistrationSeconds)
	if expires := request.GetHeader("Expires"); expires != nil {
		defaultSeconds = expires.Value()
		response.AppendHeader(expires)
	}
	for _, header := range request.GetHeaders("Contact") {
		if contact, isParsed := header.(*sip.ContactHeader); isParsed && !contact.Address.Wildcard {
			if seconds := contact.Params.GetOr("expires", defaultSeconds); seconds != "0" {
				contact.Params.Add("expires", seconds)
				response.AppendHeader(contact)
			}
		}
	}
	return response
}
