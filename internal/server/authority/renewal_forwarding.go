package authority

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/network/httpapi"
)

const (
	// issuerMethod fails on a server that issues no certificates.
	issuerMethod  method.Name[struct{}, struct{}]                         = "certificate_issuer"
	renewalMethod method.Name[SignedRenewal, httpapi.CertificateResponse] = "certificate_renewal"
	// sameKeyRenewalMethod takes a handset's encoded certificate. It needs no signature, because only that
	// certificate's private key can use the result.
	sameKeyRenewalMethod method.Name[[]byte, httpapi.CertificateResponse] = "same_key_renewal"

	issuerListLifetime        = 10 * time.Second
	maxForwardingAttemptCount = 3
)

// SignedRenewal is a handset's request to httpapi.RenewalPath.
type SignedRenewal struct {
	BearerToken string `json:"bearer_token"`
	Body        []byte `json:"body"`
}

// issuerList caches which other servers issue certificates.
type issuerList struct {
	servers   []wire.ID
	expiresAt clock.Time
	// waiters share the round of calls in progress. The HTTP API and maxRenewalCount bound their number.
	waiters []func()
}

// ForwardRenewal has another server issue the certificate, for a server without the CA key.
func (s *Service) ForwardRenewal(renewal SignedRenewal, done func(httpapi.CertificateResponse, error)) {
	forwardToIssuer(s, renewalMethod, renewal, done)
}

func forwardToIssuer[Argument any](
	s *Service, m method.Name[Argument, httpapi.CertificateResponse], argument Argument,
	done func(httpapi.CertificateResponse, error),
) {
	var sendRenewal func(servers []wire.ID)
	sendRenewal = func(servers []wire.ID) {
		m.Call(s.Methods, servers[0], argument, func(issued httpapi.CertificateResponse, err error) {
			if err != nil && len(servers) > 1 {
				sendRenewal(servers[1:])
			} else {
				done(issued, err)
			}
		})
	}
	s.refreshIssuers(func() {
		if servers := s.issuers.servers; len(servers) > 0 {
			sendRenewal(servers[:min(len(servers), maxForwardingAttemptCount)])
		} else {
			done(httpapi.CertificateResponse{}, errors.New("no server with the CA key answers"))
		}
	})
}

func (s *Service) refreshIssuers(done func()) {
	if s.env.Scheduler.Now() < s.issuers.expiresAt {
		done()
		return
	}
	if s.issuers.waiters = append(s.issuers.waiters, done); len(s.issuers.waiters) > 1 {
		return
	}
	var peers []wire.ID
	for _, member := range s.shuffleLivePeers() {
		peers = append(peers, member.ID)
	}
	issuerMethod.CallAll(s.Methods, peers, struct{}{}, func(replies map[wire.ID]struct{}) {
		servers := slices.DeleteFunc(slices.Clone(peers), func(peer wire.ID) bool {
			_, isIssuer := replies[peer]
			return !isIssuer
		})
		waiters := s.issuers.waiters
		s.issuers = issuerList{servers: servers, expiresAt: s.env.Scheduler.Now().Add(issuerListLifetime)}
		for _, waiter := range waiters {
			waiter()
		}
	})
}

func (s *Service) confirmIssuer(struct{}) (struct{}, error) {
	if s.authority == nil && s.share == nil {
		return struct{}{}, ErrNoAuthority
	}
	return struct{}{}, nil
}

func (s *Service) serveForwardedRenewal(renewal SignedRenewal, done func(httpapi.CertificateResponse, error)) {
	handset, publicKey, err := renewal.verifyRequest(s.Endpoint.Credentials(), s.env.WallClock())
	if err == nil {
		err = s.Directory.Authorize(handset)
	}
	if err != nil {
		done(httpapi.CertificateResponse{}, err)
		return
	}
	s.renewCertificate(handset, publicKey, done)
}

func (s *Service) serveSameKeyRenewal(encodedCertificate []byte, done func(httpapi.CertificateResponse, error)) {
	certificate, err := verifyHandsetCertificate(encodedCertificate, s.Endpoint.Credentials(), s.env.WallClock())
	if err == nil {
		err = s.Directory.Authorize(certificate.Identity)
	}
	if err != nil {
		done(httpapi.CertificateResponse{}, err)
		return
	}
	s.renewCertificate(certificate.Identity, certificate.PublicKey, done)
}

// verifyHandsetCertificate refuses a delegation, whose key belongs to a gateway.
func verifyHandsetCertificate(encoded []byte, verifier *identity.Credentials, now time.Time) (identity.Certificate, error) {
	certificate, err := identity.ParseCertificate(encoded)
	if err != nil {
		return certificate, err
	}
	if certificate.IsServer() || certificate.IsDelegated {
		return certificate, fmt.Errorf("the certificate of %q is not a handset's own", certificate.Name)
	}
	return certificate, verifier.VerifyPeer(certificate, now)
}

// verifyRequest does not trust the forwarding server, which could otherwise obtain any handset's certificate.
func (renewal SignedRenewal) verifyRequest(
	verifier *identity.Credentials, now time.Time,
) (handset identity.Identity, publicKey identity.PublicKey, err error) {
	token, err := httpapi.VerifyToken(renewal.BearerToken, verifier, now)
	if err != nil {
		return handset, publicKey, err
	}
	if token.Subject.IsServer() || token.Subject.IsDelegated || !token.IsBoundToRequest() ||
		!token.CoversRequest(http.MethodPost, httpapi.RenewalPath, renewal.Body) {
		return handset, publicKey, errors.New("bearer_token was not signed for this renewal by a handset's own key")
	}
	var request httpapi.CertificateRequest
	if json.Unmarshal(renewal.Body, &request) != nil || len(request.PublicKey) != len(publicKey) {
		return handset, publicKey, errors.New("body has no valid public_key")
	}
	return token.Subject, identity.PublicKey(request.PublicKey), nil
}
