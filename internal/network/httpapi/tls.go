package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"

	"ringtalk/internal/base/inputfile"
)

// LoadHTTPSClient returns a client that trusts only the CAs in the PEM file at caPath.
func LoadHTTPSClient(caPath string) (*http.Client, error) {
	content, err := inputfile.ReadText(caPath)
	if err != nil {
		return nil, fmt.Errorf("read the TLS CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("TLS CA file %s contains no PEM certificate", caPath)
	}
	transport := NewTransport()
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	return &http.Client{Transport: transport}, nil
}
