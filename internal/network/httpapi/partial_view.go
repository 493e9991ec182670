package httpapi

import "errors"

const (
	// PartialViewHeader marks a response that other servers may know better. Its value says why.
	PartialViewHeader = "Ringtalk-Partial-View"
	// ReasonPartialView is the Reason of a server that cannot know the answer, because it is removed or cut off.
	// With status 404 it means that a server which this one does not reach may have the resource.
	ReasonPartialView = "partial_view"
)

var errPartialView = errors.New(ReasonPartialView)

// Is lets IsPartialView find an Error among those of several servers.
func (e *Error) Is(target error) bool {
	return target == errPartialView && e.Reason == ReasonPartialView
}

// IsPartialView reports whether a server has responded with ReasonPartialView.
func IsPartialView(err error) bool { return errors.Is(err, errPartialView) }

// partialResponse is a successful response with PartialViewHeader. A call uses it only if no server has a better one.
type partialResponse struct {
	cause string
	body  []byte
}

func (r *partialResponse) Error() string { return r.cause }
