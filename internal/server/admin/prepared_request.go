package admin

import (
	"encoding/json"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
)

// A client makes a change in two steps. The first changes nothing, and returns a directory.Base. The second has the
// base and the original body. A request without a step gets its base from the server, so it can undo a change that was
// made while it was in transit.
const (
	stepParameter = "step"
	stepPrepare   = "prepare"
	stepCommit    = "commit"
)

// preparedRequest is the response to stepPrepare, which has no Body, and the body of stepCommit.
type preparedRequest struct {
	Base *directory.Base `json:"base"`
	Body json.RawMessage `json:"body,omitempty"`
}

// scopeFunc returns what a request may change.
type scopeFunc func(*request) (directoryservice.Scope, error)

// withScopeBody is withBody for a scopeFunc.
func withScopeBody[Body any](getScope func(*request, Body) directoryservice.Scope) scopeFunc {
	return func(r *request) (directoryservice.Scope, error) {
		var body Body
		err := r.decodeBody(&body)
		return getScope(r, body), err
	}
}

// withFixedScope returns the scopeFunc of a route whose requests all have one scope.
func withFixedScope(scope directoryservice.Scope) scopeFunc {
	return func(*request) (directoryservice.Scope, error) { return scope, nil }
}

// routeChange is routeWrite for a change that a client may prepare.
func (h *Handler) routeChange(pattern string, requiredRole identity.Role, getScope scopeFunc, serve serveFunc) {
	h.changePatterns[pattern] = true
	h.routeWrite(pattern, requiredRole, func(r *request) (any, error) {
		switch step := r.URL.Query().Get(stepParameter); step {
		case "":
			return serve(r)
		case stepPrepare:
			return h.prepareChange(r, getScope)
		case stepCommit:
			if err := r.unwrapCommit(); err != nil {
				return nil, err
			}
			return serve(r)
		default:
			return nil, httpapi.NewError(http.StatusBadRequest, "query parameter %s is %.40q, expected %s or %s",
				stepParameter, step, stepPrepare, stepCommit)
		}
	})
}

func (h *Handler) prepareChange(r *request, getScope scopeFunc) (any, error) {
	scope, err := getScope(r)
	if err != nil {
		return nil, err
	}
	base, err := await(r, func(done func(directory.Base, error)) { h.config.Directory.PrepareBase(scope, done) })
	return preparedRequest{Base: &base}, err
}

// unwrapCommit replaces the body of r with the original one.
func (r *request) unwrapCommit() error {
	var prepared preparedRequest
	if err := r.decodeBody(&prepared); err != nil {
		return err
	}
	if prepared.Base == nil || len(prepared.Base.Secret) != directory.BaseSecretSize {
		return httpapi.NewError(http.StatusBadRequest, "request body lacks the base that step=%s has returned", stepPrepare)
	}
	for rangeID := range prepared.Base.Revisions {
		// The change of a fallback group gets a clearer refusal from its validation.
		if rangeCount := r.handler.config.Node.Overlay.RangeCount(); int(rangeID) >= rangeCount && !rangeID.IsPinned() {
			return httpapi.NewError(http.StatusBadRequest, "base has range %d, expected 0 to %d", rangeID, rangeCount-1)
		}
	}
	r.base, r.body = prepared.Base, prepared.Body
	return nil
}
