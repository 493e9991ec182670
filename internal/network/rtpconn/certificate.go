package rtpconn

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
)

// Certificate is self-signed. A peer trusts it by the fingerprint that it got over another channel, and checks
// neither its name nor its dates.
type Certificate struct {
	pair tls.Certificate
	// Fingerprint is the SHA-256 hash in the format of SDP (RFC 8122).
	Fingerprint string
}

// NewCertificate generates a certificate and its key.
func NewCertificate() (*Certificate, error) {
	pair, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("generate a DTLS certificate: %w", err)
	}
	return &Certificate{pair, computeFingerprint(pair.Certificate[0])}, nil
}

func computeFingerprint(certificate []byte) string {
	return strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
}
