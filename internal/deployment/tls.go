package deployment

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"ringtalk/internal/base/identity"
)

const (
	tlsAuthorityName     = "tls-ca"
	tlsServerName        = "tls"
	certificateExtension = ".pem"
	keyExtension         = ".key"

	tlsAuthorityYears = 20
	// tlsServerYears is within the 825 days that Apple's systems accept from a private CA.
	tlsServerYears = 2
)

// GetTLSAuthorityPath returns the certificate with which clients verify the servers' default HTTPS
// certificates. Its key stays in the overlay directory, because browsers trust it for any host.
func (d *Deployment) GetTLSAuthorityPath() string {
	return filepath.Join(d.Directory, tlsAuthorityName+certificateExtension)
}

func (d *Deployment) createTLSAuthority() error {
	return writeTLSCertificate(filepath.Join(d.Directory, tlsAuthorityName), nil, &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Ringtalk " + d.Authority.OverlayID().String()},
		NotAfter: time.Now().AddDate(tlsAuthorityYears, 0, 0),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	})
}

func (d *Deployment) issueTLSCertificate(server ServerSpec) error {
	issuer, err := tls.LoadX509KeyPair(d.GetTLSAuthorityPath(), filepath.Join(d.Directory, tlsAuthorityName+keyExtension))
	if err != nil {
		return err
	}
	parsed, err := url.Parse(server.GetURL())
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: server.Name}, NotAfter: time.Now().AddDate(tlsServerYears, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if address := net.ParseIP(parsed.Hostname()); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{parsed.Hostname()}
	}
	return writeTLSCertificate(filepath.Join(d.GetServerDirectory(server.Name), tlsServerName), &issuer, template)
}

// writeTLSCertificate writes a new key and its certificate, which is self-signed if issuer is nil.
func writeTLSCertificate(pathPrefix string, issuer *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().AddDate(0, 0, -1)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := identity.WriteSecretFile(pathPrefix+keyExtension, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})); err != nil {
		return err
	}
	return os.WriteFile(pathPrefix+certificateExtension, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
