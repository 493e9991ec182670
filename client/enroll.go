package client

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

// EnrollmentConfig says how to reach the servers that issue certificates.
type EnrollmentConfig struct {
	// URLs are the servers' base URLs, such as https://talk1.example.org:7443. They are tried in order.
	URLs []string
	// HTTPClient may be nil.
	HTTPClient *http.Client
	// PendingKeyFile, if set, is where Enroll keeps its new private key. If the response is lost, a later
	// Enroll with the same file can use the code again. Delete the file after saving the credentials.
	PendingKeyFile string
}

// Enroll exchanges a single-use enrollment code for credentials, which the caller must save. The
// private key is generated here and is never sent.
func Enroll(ctx context.Context, config EnrollmentConfig, code string) (*Credentials, error) {
	credentials, err := config.requestCredentials(ctx, httpapi.EnrollmentPath, nil, code)
	if err != nil {
		return nil, fmt.Errorf("enroll: %w", err)
	}
	return credentials, nil
}

// Renew returns credentials with a new key, a new expiry date and the handset's current role. It
// fails if current is expired or revoked. current stays valid until its own expiry.
func Renew(ctx context.Context, config EnrollmentConfig, current *Credentials) (*Credentials, error) {
	if err := current.validate(); err != nil {
		return nil, err
	}
	credentials, err := config.requestCredentials(ctx, httpapi.RenewalPath, current, "")
	if err != nil {
		return nil, fmt.Errorf("renew certificate: %w", err)
	}
	return credentials, nil
}

func (c EnrollmentConfig) requestCredentials(
	ctx context.Context, path string, current *Credentials, code string,
) (*Credentials, error) {
	caller, err := c.newCaller(current)
	if err != nil {
		return nil, err
	}
	privateKey, err := c.obtainKey(current == nil)
	if err != nil {
		return nil, err
	}
	publicKey := identity.GetPublicKey(privateKey)
	request, response := httpapi.CertificateRequest{Code: code, PublicKey: publicKey[:]}, httpapi.CertificateResponse{}
	err = caller.Call(ctx, http.MethodPost, path, request, &response)
	if err != nil && !httpapi.IsRefusal(err) {
		// The code may have been used up although the response was lost. Only this key can use it again.
		err = caller.Call(ctx, http.MethodPost, path, request, &response)
	}
	if err != nil {
		return nil, err
	}
	return combineCredentials(response, privateKey)
}

func combineCredentials(response httpapi.CertificateResponse, privateKey *ecdh.PrivateKey) (*Credentials, error) {
	certificate, err := identity.ParseCertificate(response.Certificate)
	if err != nil {
		return nil, err
	}
	credentials, err := identity.NewCredentials(certificate, privateKey, response.AuthorityKeys)
	return (*Credentials)(credentials), err
}

func (c EnrollmentConfig) newCaller(credentials *Credentials) (*httpapi.Caller, error) {
	caller, err := httpapi.NewCaller(httpapi.CallerConfig{
		URLs: c.URLs, Credentials: credentials.convert(), HTTPClient: c.HTTPClient,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	return caller, nil
}

func (c EnrollmentConfig) obtainKey(isEnrollment bool) (*ecdh.PrivateKey, error) {
	if !isEnrollment || c.PendingKeyFile == "" {
		return identity.GenerateKey(rand.Reader)
	}
	if stored, err := os.ReadFile(c.PendingKeyFile); err == nil {
		return ecdh.X25519().NewPrivateKey(stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	privateKey, err := identity.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return privateKey, identity.WriteSecretFile(c.PendingKeyFile, privateKey.Bytes())
}
