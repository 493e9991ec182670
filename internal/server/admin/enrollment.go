package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/authority"
)

const ownRevocationPath = "/v1/own-revocation"

type revocationResponse struct {
	// ValidFrom is the earliest issue date of a certificate that is not revoked.
	ValidFrom time.Time `json:"valid_from"`
}

func (h *Handler) addEnrollmentRoutes() {
	h.addEndpoint("POST "+httpapi.EnrollmentPath, func(r *request) (any, error) {
		// A page enrolls here while its own server is down. The code is the only authority, never a cookie.
		r.writer.Header().Set("Access-Control-Allow-Origin", "*")
		return h.handsetLimit.admit(r, withBody(h.enrollHandset))
	})
	h.route("POST "+httpapi.RenewalPath, identity.RoleCrew, requireOwnKey(withBody(h.renewCertificate)))
	h.route("POST "+ownRevocationPath, identity.RoleOperator, requireOwnKey(h.revokeOwnCertificates))
}

func (h *Handler) enrollHandset(r *request, body httpapi.CertificateRequest) (any, error) {
	return h.issueCertificate(r, body.PublicKey, func(done func(directory.Approval, error)) {
		h.config.Directory.RedeemCode(body.Code, body.PublicKey, done)
	})
}

// requireOwnKey keeps a leaked token or a gateway's delegation from becoming a certificate.
func requireOwnKey(serve serveFunc) serveFunc {
	return func(r *request) (any, error) {
		if r.caller.IsServer() {
			return nil, httpapi.NewError(http.StatusForbidden,
				"%q is a server; only handset certificates are renewed here", r.caller.Name)
		}
		if !r.isSignedByKey {
			return nil, r.refuseToken("a renewal needs a token that the handset's own key signed for this request; use `ringtalk renew`")
		}
		return serve(r)
	}
}

func (h *Handler) renewCertificate(r *request, body httpapi.CertificateRequest) (any, error) {
	issued, err := h.issueCertificate(r, body.PublicKey, func(done func(directory.Approval, error)) {
		h.config.Directory.ApproveRenewal(r.caller, false, done)
	})
	if err == nil || httpapi.GetStatus(err) != http.StatusNotImplemented {
		return issued, err
	}
	_, bearerToken, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	issued, forwardingErr := await(r, func(done func(httpapi.CertificateResponse, error)) {
		h.config.Node.Authority.ForwardRenewal(authority.SignedRenewal{BearerToken: bearerToken, Body: r.body}, done)
	})
	if forwardingErr != nil { // After this status a client tries its next URL.
		return nil, httpapi.NewError(http.StatusNotImplemented, "%v (forwarding the renewal failed: %v)", err, forwardingErr)
	}
	return issued, nil
}

func (h *Handler) revokeOwnCertificates(r *request) (any, error) {
	approval, err := await(r, func(done func(directory.Approval, error)) {
		h.config.Directory.ApproveRenewal(r.caller, true, done)
	})
	return revocationResponse{approval.IssuedAt.UTC()}, err
}

// RevokeOwnCertificates invalidates every certificate of the calling operator, and returns the earliest
// valid issue date of a new one, which only the holder of the CA key can issue.
func (c *Client) RevokeOwnCertificates(ctx context.Context) (validFrom time.Time, err error) {
	response, err := callForResult[revocationResponse](ctx, c, http.MethodPost, ownRevocationPath, nil)
	return response.ValidFrom, err
}

func (h *Handler) issueCertificate(
	r *request, publicKey []byte, approve func(done func(directory.Approval, error)),
) (any, error) {
	if expectedSize := len(identity.PublicKey{}); len(publicKey) != expectedSize {
		return nil, httpapi.NewError(http.StatusBadRequest, "public_key has %d bytes, expected %d",
			len(publicKey), expectedSize)
	}
	issued, err := await(r, func(done func(httpapi.CertificateResponse, error)) {
		h.config.Node.Authority.IssueCertificate(identity.PublicKey(publicKey), approve, done)
	})
	if errors.Is(err, authority.ErrNoAuthority) {
		return nil, httpapi.NewError(http.StatusNotImplemented, "%s: %v", h.config.Credentials.Name, err)
	} else if err != nil {
		return nil, err
	}
	certificate, err := identity.ParseCertificate(issued.Certificate)
	r.caller = certificate.Identity
	return issued, err
}
