package sip

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/signaling"
)

const sdpContentType = "application/sdp"

var allowedMethods = []string{"INVITE", "ACK", "CANCEL", "BYE", "INFO", "OPTIONS", "REGISTER", "UPDATE"}

// statusError is a reason to reject a request with a particular status code.
type statusError struct {
	status int
	cause  error
}

func (e statusError) Error() string { return e.cause.Error() }

// buildRejection returns a response that explains cause in a Warning header. Its status is that of
// a statusError, and otherwise 503.
func buildRejection(request *signaling.Request, cause error) *sip.Response {
	const maxWarningLength = 200
	status := sip.StatusServiceUnavailable
	if specific, isSpecific := errors.AsType[statusError](cause); isSpecific {
		status = specific.status
	}
	text := strconv.QuoteToASCII(fmt.Sprintf("%.*s", maxWarningLength, cause))
	response := request.BuildResponse(status, sip.NewHeader("Warning", "399 ringtalk "+text))
	switch status {
	case sip.StatusBadExtension:
		response.AppendHeader(sip.NewHeader("Unsupported", listRequiredExtensions(request)))
	case sip.StatusUnsupportedMediaType:
		response.AppendHeader(sip.NewHeader("Accept", sdpContentType))
	case sip.StatusInternalServerError:
		response.AppendHeader(sip.NewHeader("Retry-After", "1"))
	}
	return response
}

// buildOptionsResponse has the status that an INVITE would get, which is 200 unless there is a cause to reject it
// (RFC 3261, section 11.2).
func buildOptionsResponse(request *signaling.Request, cause error) *sip.Response {
	if cause != nil {
		return buildRejection(request, cause)
	}
	return request.BuildResponse(sip.StatusOK, newAllowHeader(), sip.NewHeader("Accept", sdpContentType))
}

func newAllowHeader() sip.Header { return sip.NewHeader("Allow", strings.Join(allowedMethods, ", ")) }

// checkExtensions rejects every Require header, because the gateway supports no extension that needs one.
func checkExtensions(request *signaling.Request) error {
	if required := listRequiredExtensions(request); required != "" {
		return statusError{sip.StatusBadExtension, fmt.Errorf("unsupported extensions: %s", required)}
	}
	return nil
}

func listRequiredExtensions(request *signaling.Request) string {
	var required []string
	for _, header := range request.GetHeaders("Require") {
		required = append(required, header.Value())
	}
	return strings.Join(required, ", ")
}
