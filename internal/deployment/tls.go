package deployment

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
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
// certificates. Its key stays in the overlay directory.
func (d *Deployment) GetTLSAuthorityPath() string {
	return filepath.Join(d.Directory, tlsAuthorityName+certificateExtension)
}

// readTLSAuthority returns the PEM text of the HTTPS CA's certificate and key in directory.
func readTLSAuthority(directory string) ([]byte, error) {
	certificate, certificateErr := os.ReadFile(filepath.Join(directory, tlsAuthorityName+certificateExtension))
	key, keyErr := os.ReadFile(filepath.Join(directory, tlsAuthorityName+keyExtension))
	return append(certificate, key...), cmp.Or(certificateErr, keyErr)
}

// findTLSAuthority returns the HTTPS CA in a CA key file, or else the one in the files beside it, or nil.
func findTLSAuthority(authorityPath string) (*tls.Certificate, error) {
	if included, err := tls.LoadX509KeyPair(authorityPath, authorityPath); err == nil {
		return &included, nil
	}
	adjacent, err := loadTLSAuthority(filepath.Dir(authorityPath))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return adjacent, err
}

func loadTLSAuthority(directory string) (*tls.Certificate, error) {
	text, err := readTLSAuthority(directory)
	if err != nil {
		return nil, err
	}
	loaded, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("load the HTTPS CA in %s: %w", directory, err)
	}
	return &loaded, nil
}

// writeTLSAuthority stores the HTTPS CA, limited to the hosts of servers and to those of previous, if
// that is not nil. It keeps the key and the subject of previous, so clients that trust previous accept
// every certificate that its constraints permit.
func (d *Deployment) writeTLSAuthority(previous *tls.Certificate, servers []ServerSpec) (err error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Ringtalk " + d.Authority.OverlayID().String()},
		NotAfter: time.Now().AddDate(tlsAuthorityYears, 0, 0),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		PermittedDNSDomainsCritical: true,
	}
	authority := previous
	if previous != nil {
		template.RawSubject, template.SubjectKeyId = previous.Leaf.RawSubject, previous.Leaf.SubjectKeyId
		template.PermittedDNSDomains = previous.Leaf.PermittedDNSDomains
		template.PermittedIPRanges = previous.Leaf.PermittedIPRanges
	}
	if isWidened := permitServers(template, servers); isWidened {
		if authority, err = signTLSCertificate(template, nil, previous); err != nil {
			return err
		}
	}
	if err := saveTLSCertificate(filepath.Join(d.Directory, tlsAuthorityName), authority); err != nil {
		return err
	}
	return d.saveAuthority()
}

// obtainTLSAuthority returns the HTTPS CA, after making its constraints cover server.
func (d *Deployment) obtainTLSAuthority(server ServerSpec) (*tls.Certificate, error) {
	d.tlsMutex.Lock()
	defer d.tlsMutex.Unlock()
	current, err := loadTLSAuthority(d.Directory)
	if err != nil || isHostPermitted(current.Leaf, server.getHost()) {
		return current, err
	}
	enrolled, err := d.ListServers()
	if err == nil {
		err = d.writeTLSAuthority(current, append(enrolled, server))
	}
	return current, err
}

func (d *Deployment) issueTLSCertificate(server ServerSpec) error {
	issuer, err := d.obtainTLSAuthority(server)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: server.Name}, NotAfter: time.Now().AddDate(tlsServerYears, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if address := net.ParseIP(server.getHost()); address != nil {
		// Without a DNS name, OpenSSL would check a common name with a dot against the constraints.
		template.IPAddresses, template.Subject = []net.IP{address}, pkix.Name{CommonName: "Ringtalk " + server.Name}
	} else {
		template.DNSNames = []string{server.getHost()}
	}
	certificate, err := signTLSCertificate(template, issuer, nil)
	if err != nil {
		return err
	}
	return saveTLSCertificate(filepath.Join(d.GetServerDirectory(server.Name), tlsServerName), certificate)
}

// signTLSCertificate certifies the key of previous, or a new key. It self-signs if issuer is nil.
func signTLSCertificate(template *x509.Certificate, issuer, previous *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	signed, publicKey := &tls.Certificate{Leaf: template, PrivateKey: key}, key.Public()
	if previous != nil {
		signed.PrivateKey, publicKey = previous.PrivateKey, previous.Leaf.PublicKey
	}
	issuer, template.NotBefore = cmp.Or(issuer, signed), time.Now().AddDate(0, 0, -1)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	signed.Certificate = [][]byte{encoded}
	return signed, err
}

func saveTLSCertificate(pathPrefix string, certificate *tls.Certificate) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	keyText := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	if err := identity.WriteSecretFile(pathPrefix+keyExtension, keyText); err != nil {
		return err
	}
	certificateText := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	return os.WriteFile(pathPrefix+certificateExtension, certificateText, 0o644)
}
