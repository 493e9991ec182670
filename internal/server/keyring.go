package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/server/serverconfig"
)

// keyPollInterval is how often the server reads its key files and checks whether renewal is due.
const keyPollInterval = 3 * time.Second

// keyring holds the content of the server's key files. Only tlsCertificate is safe for concurrent use.
type keyring struct {
	config      serverconfig.Config
	credentials *identity.Credentials
	// At most one of authority and share is set, by what the authority file holds.
	authority      *identity.Authority
	share          *identity.ShareFile
	tlsCertificate atomic.Pointer[tls.Certificate]
}

// CheckFiles verifies that the key files and directories of config are usable, without changing them.
func CheckFiles(config serverconfig.Config) error {
	keys := &keyring{config: config}
	return errors.Join(keys.reloadCredentials(time.Now()), keys.reloadTLSCertificate(),
		checkWritable("data_directory", config.DataDirectory),
		checkWritable("marker_directory", config.MarkerDirectory),
		checkWritable("recording_directory", config.RecordingDirectory))
}

// checkWritable accepts a directory that does not exist, because it may belong to another host.
func checkWritable(key, directory string) error {
	if err := unix.Access(directory, unix.W_OK|unix.X_OK); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("%s %s is not writable: %w", key, directory, err)
	}
	return nil
}

func loadKeyring(config serverconfig.Config) (*keyring, error) {
	keys := &keyring{config: config}
	if err := errors.Join(keys.reloadCredentials(time.Now()), keys.reloadTLSCertificate()); err != nil {
		return nil, err
	}
	// While the certificate is valid, maintainKeys repeats and reports a failed renewal.
	renewalErr := keys.renewIfDue(keys.authority, time.Now())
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
	previous := cmp.Or(k.credentials, credentials)
	if !credentials.IsServer() || credentials.ID != previous.ID || credentials.OverlayID != previous.OverlayID {
		return fmt.Errorf("credentials_file %s belongs to %s %q of overlay %s, not to this server",
			k.config.CredentialsFile, credentials.Kind, credentials.Name, credentials.OverlayID)
	}
	authority, share, err := loadAuthorityFile(k.config.AuthorityFile, credentials.OverlayID)
	if err == nil && authority == nil {
		err = credentials.CheckExpiry(now)
	}
	if err == nil {
		k.credentials, k.authority, k.share = credentials, authority, share
	}
	return err
}

// loadAuthorityFile returns the CA key or the share of it that the file holds. An empty path gives neither.
func loadAuthorityFile(
	path string, overlayID wire.ID,
) (authority *identity.Authority, share *identity.ShareFile, err error) {
	if path == "" {
		return nil, nil, nil
	}
	if authority, err = identity.LoadAuthority(path); errors.Is(err, identity.ErrOnlyShare) {
		share, err = identity.LoadShareFile(path)
	}
	if authority != nil && authority.OverlayID() != overlayID || share != nil && share.OverlayID != overlayID {
		err = fmt.Errorf("authority_file %s belongs to another overlay than credentials_file", path)
	}
	return authority, share, err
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
func (k *keyring) renewIfDue(authority *identity.Authority, now time.Time) error {
	if authority == nil || k.credentials.ExpiresAt.Sub(now) > k.credentials.ExpiresAt.Sub(k.credentials.IssuedAt)/3 {
		return nil
	}
	request := identity.Request{Name: k.credentials.Name, Kind: identity.KindServer}
	renewed, err := authority.Issue(rand.Reader, now, request)
	if err == nil {
		err = renewed.Save(k.config.CredentialsFile)
	}
	if err != nil {
		return fmt.Errorf("renew the server's certificate: %w", err)
	}
	k.credentials = renewed
	return nil
}

// saveShare replaces the share file with planned, which was derived from the loaded one.
func (k *keyring) saveShare(planned *identity.ShareFile) error {
	if planned == nil || planned.Equal(k.share) {
		return nil
	}
	// The operator may have replaced the file since it was loaded.
	stored, err := identity.LoadShareFile(k.config.AuthorityFile)
	if err != nil || !stored.Equal(k.share) {
		return err
	}
	return planned.Save(k.config.AuthorityFile)
}

// planShareFile returns nil if the loop has stopped or ctx has ended.
func (s *server) planShareFile(ctx context.Context) (planned *identity.ShareFile) {
	result := make(chan *identity.ShareFile, 1)
	if s.port.Call(func() { s.node.Authority.PlanShareFile(func(file *identity.ShareFile) { result <- file }) }) == nil {
		select {
		case planned = <-result:
		case <-ctx.Done():
		}
	}
	return planned
}

// installKeys passes the loaded keys to the node, and returns the CA key if the node can obtain it. It also returns the
// ring time, because no revocation would cover a certificate that a wrong clock has dated in the future.
func (s *server) installKeys(ctx context.Context) (authority *identity.Authority, ringTime time.Time) {
	fetched := make(chan *identity.Authority, 1)
	isReplaced := false
	err := s.port.Call(func() {
		isReplaced = !bytes.Equal(s.node.Endpoint.Credentials().Marshal(), s.keys.credentials.Marshal())
		if isReplaced {
			s.node.Endpoint.SetCredentials(s.keys.credentials)
			s.node.Endpoint.CloseUntrustedSessions()
		}
		ringTime = s.node.Overlay.GetRingTime()
		s.node.Authority.SetAuthority(s.keys.authority, s.keys.share)
		s.node.Authority.FetchAuthority(func(authority *identity.Authority, _ error) { fetched <- authority })
	})
	if err != nil {
		return nil, time.Time{}
	}
	if isReplaced {
		s.replaceAdminHandler()
		s.logger.Info("credentials updated", "expires_at", s.keys.credentials.ExpiresAt)
	}
	select {
	case authority = <-fetched:
	case <-ctx.Done():
	}
	return authority, ringTime
}

// maintainKeys applies renewed and replaced keys without interrupting a session.
func (s *server) maintainKeys(ctx context.Context) {
	var loggedError string
	s.loop.RepeatTask(ctx, keyPollInterval, func() {
		err := errors.Join(s.keys.reloadCredentials(time.Now()), s.keys.reloadTLSCertificate())
		authority, ringTime := s.installKeys(ctx)
		err = errors.Join(err, s.keys.renewIfDue(authority, ringTime), s.keys.saveShare(s.planShareFile(ctx)))
		if err != nil && err.Error() != loggedError {
			s.logger.Error("cannot update the keys; the previous ones stay in use", "error", err)
		}
		loggedError = fmt.Sprint(err)
	})
}

// logRejections tells the operator why a removed or an outdated server does not join.
func (s *server) logRejections() {
	limit := rate.Sometimes{Interval: time.Minute}
	s.node.Endpoint.OnRejected(func(_ *transport.Session, err error) {
		if errors.Is(err, identity.ErrRevoked) {
			limit.Do(func() {
				s.logger.Error("a server is revoked; 'ringtalk replace-server' gives it new keys", "error", err)
			})
		} else if errors.Is(err, transport.ErrWrongVersion) {
			limit.Do(func() { s.logger.Error("a server runs an earlier release", "error", err) })
		}
	})
}
