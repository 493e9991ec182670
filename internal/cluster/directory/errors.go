package directory

import (
	"errors"
	"fmt"
	"time"
)

// ErrorCode classifies a refused request. The values are stored and appear in the HTTP API.
type ErrorCode string

// The error codes.
const (
	CodeInvalid   ErrorCode = "invalid"
	CodeNotFound  ErrorCode = "not_found"
	CodeConflict  ErrorCode = "conflict"
	CodeForbidden ErrorCode = "forbidden"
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
)

// ErrSuperseded means that a range did not apply a command, because it might have undone a later one.
var ErrSuperseded = errors.New("another request has changed the same data meanwhile; repeat the change if it is still needed")

// Error is a definite refusal: nothing was changed. After any other error from a change, such as
// replica.ErrNoQuorum, the outcome is unknown.
type Error struct {
	Code    ErrorCode
	Message string
	// Reason may be empty.
	Reason Reason
}

func (e *Error) Error() string { return e.Message }

func newError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newAccessError(reason Reason, format string, arguments ...any) *Error {
	return &Error{Code: CodeForbidden, Message: fmt.Sprintf(format, arguments...), Reason: reason}
}

func newStandingGroupError(name string) *Error {
	return newError(CodeConflict, "group %q is a standing group, not an incident", name)
}

// NewShorteningError refuses a dispatcher's change that would keep a group's bursts for less than minimum.
func NewShorteningError(group string, minimum time.Duration) error {
	return newError(CodeForbidden, "only an operator can set the retention of %q below %s or turn recording off",
		group, NewRetention(minimum))
}

// IsRefusal reports whether err is an *Error.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[*Error](err)
	return isRefusal
}

func hasErrorCode(err error, code ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}
