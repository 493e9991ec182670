package httpapi

import (
	"errors"
	"fmt"
	"net/http"
)

// ReasonSuperseded is the Reason of a delayed change that might have undone a later one. Only a client that is still
// waiting for the response may repeat it.
const ReasonSuperseded = "superseded"

// Error is the body of every unsuccessful response.
type Error struct {
	// Status is the HTTP status code. After a status below 500, nothing was changed.
	Status  int    `json:"status"`
	Message string `json:"error"`
	// Reason names the cause of a refused enrollment or certificate. docs/administration.md lists the values.
	Reason string `json:"reason,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// NewError returns an Error with a formatted message.
func NewError(status int, format string, arguments ...any) *Error {
	return &Error{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// GetStatus returns the HTTP status code of err, or zero if no server responded with it.
func GetStatus(err error) int {
	if response, isResponse := errors.AsType[*Error](err); isResponse {
		return response.Status
	}
	return 0
}

func isSuperseded(err error) bool {
	response, isResponse := errors.AsType[*Error](err)
	return isResponse && response.Reason == ReasonSuperseded
}

// IsRefusal reports whether err is a response after which nothing was changed.
func IsRefusal(err error) bool {
	status := GetStatus(err)
	return status != 0 && status < http.StatusInternalServerError
}
