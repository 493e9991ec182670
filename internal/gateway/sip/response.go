package sip

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"github.com/emiago/sipgo/sip"
)

const allowedMethods = "INVITE, ACK, CANCEL, BYE, INFO, OPTIONS, REGISTER"

var reasonPhrases = map[int]string{
	sip.StatusOK:                           "OK",
	sip.StatusBadRequest:                   "Bad Request",
	sip.StatusUnauthorized:                 "Unauthorized",
	sip.StatusForbidden:                    "Forbidden",
	sip.StatusNotFound:                     "Not Found",
	sip.StatusMethodNotAllowed:             "Method Not Allowed",
	sip.StatusBadExtension:                 "Bad Extension",
	sip.StatusCallTransactionDoesNotExists: "Call/Transaction Does Not Exist",
	sip.StatusNotAcceptableHere:            "Not Acceptable Here",
	sip.StatusInternalServerError:          "Server Internal Error",
	sip.StatusServiceUnavailable:           "Service Unavailable",
}

// statusError is a reason to reject an INVITE with a particular status code.
type statusError struct {
	status int
	cause  error
}

func (e statusError) Error() string { return e.cause.Error() }

func buildResponse(request *sip.Request, status int, headers ...sip.Header) *sip.Response {
	response := sip.NewResponseFromRequest(request, status, reasonPhrases[status], nil)
	for _, header := range headers {
		response.AppendHeader(header)
	}
	return response
}

// buildRejection returns a response that explains cause in a Warning header. Its status is that of
// a statusError, and otherwise 503.
func buildRejection(request *sip.Request, cause error) *sip.Response {
	const maxWarningLength = 200
	status := sip.StatusServiceUnavailable
	if specific, isSpecific := errors.AsType[statusError](cause); isSpecific {
		status = specific.status
	}
	text := strconv.QuoteToASCII(fmt.Sprintf("%.*s", maxWarningLength, cause))
	return buildResponse(request, status, sip.NewHeader("Warning", "399 ringtalk "+text))
}

func newAllowHeader() sip.Header { return sip.NewHeader("Allow", allowedMethods) }

// sendResponse ignores errors: the transaction has been cancelled, or the caller will retransmit.
func sendResponse(transaction sip.ServerTransaction, response *sip.Response) {
	_ = transaction.Respond(response)
}

// sendStatelessResponse sends response once: to the source of request, at the port that its Via header
// selects (RFC 3261, section 18.2.2, and RFC 3581).
func sendStatelessResponse(socket *net.UDPConn, request *sip.Request, response *sip.Response) {
	destination, _ := netip.ParseAddrPort(request.Source()) // The transport sets a numeric address.
	if via := request.Via(); !via.Params.Has("rport") {
		destination = netip.AddrPortFrom(destination.Addr(), uint16(cmp.Or(via.Port, sip.DefaultUdpPort)))
	}
	_, _ = socket.WriteToUDPAddrPort([]byte(response.String()), destination) // The caller retransmits.
}
