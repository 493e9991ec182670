package harness

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// WriteCertificate writes a self-signed RSA-2048 certificate for 127.0.0.1 and its key to one PEM
// file in the scenario's directory. It returns the path and a client configuration that trusts it.
func (s *Scenario) WriteCertificate() (path string, clientConfig *tls.Config, err error) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return "", nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "benchmark"},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(24 * time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return "", nil, err
	}
	content := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	path = filepath.Join(s.Directory, "server.pem")
	return path, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}, os.WriteFile(path, content, 0o600)
}
