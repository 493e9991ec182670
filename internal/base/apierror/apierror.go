// Package apierror defines the refusal of a request, with the code and the reason that the HTTP API reports.
package apierror

import (
	"errors"
	"fmt"
)

// Code classifies a refused request. The values are stored and appear in the HTTP API.
type Code string

// The error codes.
const (
	CodeInvalid   Code = "invalid"
	CodeNotFound  Code = "not_found"
	CodeGone      Code = "gone"
	CodeConflict  Code = "conflict"
	CodeForbidden Code = "forbidden"
)

// Reason tells a program why a handset was refused. The values are stored and appear in the HTTP API.
type Reason string

// The reasons.
const (
	ReasonCodeMalformed Reason = "code_malformed"
	ReasonCodeUnknown   Reason = "code_unknown"
	ReasonCodeUsed      Reason = "code_used"
	ReasonCodeExpired   Reason = "code_expired"
	ReasonAccessExpired Reason = "access_expired"
	ReasonRevoked       Reason = "revoked"
	ReasonAwaitsRestore Reason = "awaits_restore"
	ReasonGroupUnknown  Reason = "group_unknown"
	ReasonRecordingLost Reason = "recording_lost"
)

// Error is a definite refusal: nothing was changed. After any other error from a change, such as
// replica.ErrNoQuorum, the outcome is unknown.
type Error struct {
	Code    Code
	Message string
	// Reason may be empty.
	Reason Reason
}

func (e *Error) Error() string { return e.Message }

// New returns a refusal with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewForbidden returns a refusal of CodeForbidden with a reason.
func NewForbidden(reason Reason, format string, arguments ...any) *Error {
	return &Error{Code: CodeForbidden, Message: fmt.Sprintf(format, arguments...), Reason: reason}
}

// IsRefusal reports whether err is an *Error.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[*Error](err)
	return isRefusal
}

// HasCode reports whether err is an *Error with code.
func HasCode(err error, code Code) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}
