package authority

import (
	"encoding/json"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/network/transport"
)

// A handset's renewal occupies one of maxRenewalCount slots until renewalCooldown after its end.
const (
	maxRenewalCount = 64
	renewalCooldown = time.Second
)

// IssueCertificate certifies publicKey for the handset that approve names. It obtains the CA key first,
// because approve may use up an enrollment code.
func (s *Service) IssueCertificate(
	publicKey identity.PublicKey, approve func(done func(directory.Approval, error)),
	done func(httpapi.CertificateResponse, error),
) {
	s.FetchAuthority(func(authority *identity.Authority, err error) {
		if err != nil {
			done(httpapi.CertificateResponse{}, err)
			return
		}
		approve(func(approval directory.Approval, err error) {
			var certificate identity.Certificate
			if err == nil {
				certificate, err = authority.Certify(s.env.Entropy, approval.IssuedAt, identity.Request{
					Name: approval.Handset, Kind: identity.KindHandset,
					Role: approval.Role, Lifetime: s.CertificateLifetime,
				}, publicKey)
			}
			done(httpapi.CertificateResponse{
				Certificate: certificate.Marshal(), AuthorityKeys: authority.PublicKeys(),
			}, err)
		})
	})
}

func (s *Service) handleRenewal(session *transport.Session, publicKey []byte) {
	switch peer := session.Peer(); {
	case len(publicKey) != len(identity.PublicKey{}):
		s.Endpoint.CountDrop(transport.DropMalformed)
	case peer.IsDelegated:
		s.Endpoint.CountDrop(transport.DropUnauthorized)
	case s.renewingHandsets[peer.ID] || len(s.renewingHandsets) == maxRenewalCount:
		// The handset repeats its request.
	default:
		s.renewingHandsets[peer.ID] = true
		sendResult := func(issued httpapi.CertificateResponse, err error) {
			s.env.Scheduler.AfterFunc(renewalCooldown, func() { delete(s.renewingHandsets, peer.ID) })
			if err != nil {
				session.Send(wire.KindRenewalRefusal, []byte(err.Error()))
				return
			}
			encoded, _ := json.Marshal(issued) // No field can fail.
			session.Send(wire.KindRenewalResponse, encoded)
		}
		if _, err := s.confirmIssuer(struct{}{}); err != nil {
			forwardToIssuer(s, sameKeyRenewalMethod, session.PeerCertificate(), sendResult)
		} else {
			s.renewCertificate(peer, identity.PublicKey(publicKey), sendResult)
		}
	}
}

func (s *Service) renewCertificate(
	handset identity.Identity, publicKey identity.PublicKey, done func(httpapi.CertificateResponse, error),
) {
	approve := func(done func(directory.Approval, error)) { s.Directory.ApproveRenewal(handset, false, done) }
	s.IssueCertificate(publicKey, approve, done)
}
