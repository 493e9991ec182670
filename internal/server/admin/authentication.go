package admin

import (
	"net/http"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

// authenticate verifies the bearer token. It reads no body and does not use the event loop.
func (h *Handler) authenticate(r *request) (httpapi.Token, error) {
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return httpapi.Token{}, r.refuseToken("the Authorization header has no bearer token; `ringtalk token` prints one")
	}
	token, err := httpapi.VerifyToken(text, h.config.Credentials, time.Now())
	if err != nil {
		return token, r.refuseToken(err.Error())
	}
	r.caller, r.isSignedByKey = token.Subject, token.IsBoundToRequest() && !token.Subject.IsDelegated
	return token, nil
}

// authorize checks the token against the request, the revocation list and requiredRole.
func (h *Handler) authorize(r *request, token httpapi.Token, requiredRole identity.Role) error {
	if !token.CoversRequest(r.Method, r.URL.RequestURI(), r.body) {
		return r.refuseToken("bearer token was issued for another request")
	}
	return h.checkRole(r, requiredRole)
}

// checkRole checks the caller against the revocation list and requiredRole, and updates its role.
func (h *Handler) checkRole(r *request, requiredRole identity.Role) error {
	caller := r.caller
	role, err := await(r, func(done func(identity.Role, error)) {
		if err := h.config.Directory.Authorize(caller); err != nil {
			done(0, err)
			return
		}
		done(h.config.Directory.GetRole(caller), nil)
	})
	if err != nil {
		return err
	}
	if r.caller.Role = role; role < requiredRole {
		return httpapi.NewError(http.StatusForbidden, "%s %s requires the role %s, but %q has the role %s",
			r.Method, r.URL.Path, requiredRole, r.caller.Name, role)
	}
	return nil
}

// confirmRole repeats checkRole after refreshing the caller's revocation. Otherwise a server that is
// catching up after a restart or a partition would accept a revoked caller, and retry its write until it succeeds.
func (h *Handler) confirmRole(requiredRole identity.Role, serve serveFunc) serveFunc {
	return func(r *request) (any, error) {
		err := awaitError(r, func(done func(error)) { h.config.Directory.RefreshRevocation(r.caller.Name, done) })
		if err == nil {
			err = h.checkRole(r, requiredRole)
		}
		if err != nil {
			return nil, err
		}
		return serve(r)
	}
}

func (r *request) refuseToken(message string) error {
	r.writer.Header().Set("WWW-Authenticate", "Bearer")
	return &httpapi.Error{Status: http.StatusUnauthorized, Message: message}
}
