package admin

import (
	"crypto/rand"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

func (h *Handler) addEnrollmentRoutes() {
	h.addEndpoint("POST "+httpapi.EnrollmentPath, func(r *request) (any, error) {
		return h.handsetLimit.admit(r, withBody(h.enrollHandset))
	})
	h.route("POST "+httpapi.RenewalPath, identity.RoleCrew, withBody(h.renewCertificate))
}

func (h *Handler) enrollHandset(r *request, body httpapi.CertificateRequest) (any, error) {
	return h.issueCertificate(r, body.PublicKey, func(done func(directory.Approval, error)) {
		h.config.Directory.RedeemCode(body.Code, body.PublicKey, done)
	})
}

func (h *Handler) renewCertificate(r *request, body httpapi.CertificateRequest) (any, error) {
	if r.caller.IsServer() {
		return nil, httpapi.NewError(http.StatusForbidden, "%q is a server; only handset certificates are renewed here", r.caller.Name)
	}
	return h.issueCertificate(r, body.PublicKey, func(done func(directory.Approval, error)) {
		h.config.Directory.ApproveRenewal(r.caller, done)
	})
}

// issueCertificate checks everything that can fail before it asks for approval, which may use up
// an enrollment code.
func (h *Handler) issueCertificate(r *request, publicKey []byte, approve func(done func(directory.Approval, error))) (any, error) {
	authority := h.config.Authority
	if authority == nil {
		return nil, httpapi.NewError(http.StatusNotImplemented,
			"server %q has no CA key and issues no certificates; use an enrollment server", h.config.Credentials.Name)
	}
	if expectedSize := len(identity.PublicKey{}); len(publicKey) != expectedSize {
		return nil, httpapi.NewError(http.StatusBadRequest, "public_key has %d bytes, expected %d", len(publicKey), expectedSize)
	}
	approval, err := await(r, approve)
	if err != nil {
		return nil, err
	}
	certificate, err := authority.Certify(rand.Reader, approval.IssuedAt, identity.Request{
		Name: approval.Handset, Kind: identity.KindHandset, Role: approval.Role, Lifetime: h.config.CertificateLifetime,
	}, identity.PublicKey(publicKey))
	if err != nil {
		return nil, err
	}
	r.caller = certificate.Identity
	return httpapi.CertificateResponse{Certificate: certificate.Marshal(), AuthorityKeys: authority.PublicKeys()}, nil
}
