package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/serverconfig"
)

// keyPollInterval is how often the server reads its key files and checks whether renewal is due.
const keyPollInterval = 3 * time.Second

// keyring holds the content of the server's key files. Only tlsCertificate is safe for concurrent use.
type keyring struct {
	config      serverconfig.Config
	credentials *identity.Credentials
	// authority is nil on a server without the CA key.
	authority      *identity.Authority
	tlsCertificate atomic.Pointer[tls.Certificate]
}

// CheckFiles verifies that the key files of config are usable, without changing them.
func CheckFiles(config serverconfig.Config) error {
	keys := &keyring{config: config}
	return errors.Join(keys.reloadCredentials(time.Now()), keys.reloadTLSCertificate())
}

func loadKeyring(config serverconfig.Config) (*keyring, error) {
	keys := &keyring{config: config}
	if err := errors.Join(keys.reloadCredentials(time.Now()), keys.reloadTLSCertificate()); err != nil {
		return nil, err
	}
	// While the certificate is valid, maintainKeys repeats and reports a failed renewal.
	renewalErr := keys.renewIfDue(time.Now())
	if err := keys.credentials.CheckExpiry(time.Now()); err != nil {
		return nil, errors.Join(err, renewalErr)
	}
	return keys, nil
}

// reloadCredentials adopts the files only if they are valid, agree, and name the same server.
func (k *keyring) reloadCredentials(now time.Time) error {
	credentials, err := identity.LoadCredentials(k.config.CredentialsFile)
	if err != nil {
		return err
	}
	if !credentials.IsServer() || (k.credentials != nil && (credentials.ID != k.credentials.ID || credentials.OverlayID != k.credentials.OverlayID)) {
		return fmt.Errorf("credentials_file %s belongs to %s %q of overlay %s, not to this server",
			k.config.CredentialsFile, credentials.Kind, credentials.Name, credentials.OverlayID)
	}
	var authority *identity.Authority
	if k.config.AuthorityFile == "" {
		err = credentials.CheckExpiry(now)
	} else if authority, err = identity.LoadAuthority(k.config.AuthorityFile); err == nil && authority.OverlayID() != credentials.OverlayID {
		err = fmt.Errorf("authority_file %s belongs to another overlay than credentials_file", k.config.AuthorityFile)
	}
	if err == nil {
		k.credentials, k.authority = credentials, authority
	}
	return err
}

func (k *keyring) reloadTLSCertificate() error {
	if !k.config.HTTP.UsesTLS() {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(k.config.HTTP.CertificateFile, k.config.HTTP.KeyFile)
	if err != nil {
		return fmt.Errorf("load http.certificate_file and http.key_file: %w", err)
	}
	k.tlsCertificate.Store(&certificate)
	return nil
}

// renewIfDue replaces the credentials in the last third of their validity, given the CA key.
func (k *keyring) renewIfDue(now time.Time) error {
	if k.authority == nil || k.credentials.ExpiresAt.Sub(now) > k.credentials.ExpiresAt.Sub(k.credentials.IssuedAt)/3 {
		return nil
	}
	request := identity.Request{Name: k.credentials.Name, Kind: identity.KindServer}
	renewed, err := k.authority.Issue(rand.Reader, now, request)
	if err == nil {
		err = renewed.Save(k.config.CredentialsFile)
	}
	if err != nil {
		return fmt.Errorf("renew the server's certificate: %w", err)
	}
	k.credentials = renewed
	return nil
}

func (k *keyring) encodeOverlayKeys() []byte {
	if k.authority == nil {
		return k.credentials.Marshal()
	}
	return append(k.credentials.Marshal(), k.authority.Marshal()...)
}

// maintainKeys applies renewed and replaced keys without interrupting a session.
func (s *server) maintainKeys(ctx context.Context) {
	var loggedError string
	for ticks := time.Tick(keyPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		previous := s.keys.encodeOverlayKeys()
		err := errors.Join(s.keys.reloadCredentials(time.Now()), s.keys.renewIfDue(time.Now()), s.keys.reloadTLSCertificate())
		if err != nil && err.Error() != loggedError {
			s.logger.Error("cannot update the keys; the previous ones stay in use", "error", err)
		}
		loggedError = fmt.Sprint(err)
		if !bytes.Equal(previous, s.keys.encodeOverlayKeys()) && s.port.Call(func() { s.node.Endpoint.SetCredentials(s.keys.credentials) }) == nil {
			s.replaceAdminHandler()
			s.logger.Info("credentials updated", "expires_at", s.keys.credentials.ExpiresAt)
		}
	}
}
