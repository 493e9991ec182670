package httpapi

import "crypto/ed25519"

// Paths of the endpoints that issue handset certificates. Both take a CertificateRequest by POST.
const (
	EnrollmentPath = "/v1/enrollment"
	RenewalPath    = "/v1/renewal"
)

// CertificateRequest asks for a certificate. The private key stays with the client.
type CertificateRequest struct {
	// Code is the enrollment code. A renewal is authenticated by a bearer token instead.
	Code      string `json:"code,omitempty"`
	PublicKey []byte `json:"public_key"`
}

// CertificateResponse carries a new certificate and the CA keys to trust.
type CertificateResponse struct {
	Certificate   []byte              `json:"certificate"`
	AuthorityKeys []ed25519.PublicKey `json:"authority_keys"`
}
