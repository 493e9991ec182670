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
	role, err := await(r, func(done func(identity.Role, error)) {
		if err := h.config.Directory.Authorize(token.Subject); err != nil {
			done(0, err)
			return
		}
		done(h.config.Directory.GetRole(token.Subject), nil)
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

func (r *request) refuseToken(message string) error {
	r.writer.Header().Set("WWW-Authenticate", "Bearer")
	return &httpapi.Error{Status: http.StatusUnauthorized, Message: message}
}
