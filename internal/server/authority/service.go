// Package authority keeps a server's share of the CA key, and issues and renews the certificates of handsets.
// The package is deterministic and not safe for concurrent use.
package authority

import (
	"crypto/hmac"
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/server/status"
)

const (
	// shareMethod returns the PEM text of a share.
	shareMethod method.Name[shareRequest, []byte] = "authority_share"
	// sharePeerCount is how many servers are asked for a share at once.
	sharePeerCount = 4
)

var (
	// ErrNoAuthority means that the server has neither the CA key nor a share of it.
	ErrNoAuthority = errors.New("this server has no CA key and issues no certificates; use an enrollment server")

	errNoSecondShare = errors.New("this server cannot issue certificates yet: since its start no server of another site " +
		"has supplied a matching share of the CA key, which also needs a majority of range 0; see 'ringtalk status'")
)

type shareRequest struct {
	Epoch uint64 `json:"epoch"`
	Proof []byte `json:"proof"`
}

// Layers are the parts of a server that Service uses.
type Layers struct {
	Endpoint  *transport.Endpoint
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Methods   *method.Table
	Status    *status.Service
}

// Service keeps the CA key in memory only, unless the server's disk has all of it.
type Service struct {
	Layers
	// CertificateLifetime is the validity of handset certificates. Zero means identity.DefaultLifetime.
	CertificateLifetime time.Duration
	env                 machine.Environment
	authority           *identity.Authority
	share               *identity.ShareFile
	// authorityWaiters share the round of calls in progress. The HTTP API bounds their number.
	authorityWaiters []func(*identity.Authority, error)
	renewingHandsets map[wire.ID]bool
	issuers          issuerList
}

// New returns a Service without a key, and registers its message handlers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env, renewingHandsets: map[wire.ID]bool{}}
	shareMethod.RegisterWithCaller(s.Methods, s.supplyShare)
	issuerMethod.Register(s.Methods, s.confirmIssuer)
	renewalMethod.RegisterAsync(s.Methods, s.serveForwardedRenewal)
	sameKeyRenewalMethod.RegisterAsync(s.Methods, s.serveSameKeyRenewal)
	s.Endpoint.Handle(wire.KindRenewalRequest, transport.FromHandsets, s.handleRenewal)
	s.Status.AddReporter(func(self *status.Server) { self.KeyShare = s.describeShare() })
	return s
}

// SetAuthority installs what the server's disk holds: the CA key, a share of it, or neither.
func (s *Service) SetAuthority(authority *identity.Authority, share *identity.ShareFile) {
	if isKeyUnchanged := share != nil && s.authority != nil && share.IsShareOf(s.authority); !isKeyUnchanged {
		s.authority = authority
	}
	s.share = share
}

// FetchAuthority returns the CA key. The first time, it combines this server's share with another's.
func (s *Service) FetchAuthority(done func(*identity.Authority, error)) {
	switch {
	case s.authority != nil:
		done(s.authority, nil)
		return
	case s.share == nil:
		done(nil, ErrNoAuthority)
		return
	}
	if s.authorityWaiters = append(s.authorityWaiters, done); len(s.authorityWaiters) > 1 {
		return
	}
	request := shareRequest{Epoch: s.share.Epoch, Proof: s.share.ComputeProof(s.Overlay.SelfID())}
	shareMethod.CallAll(s.Methods, s.sampleSharePeers(), request, func(replies map[wire.ID][]byte) {
		for _, text := range replies {
			if other, err := identity.ParseShare(text); err == nil && s.authority == nil && s.share != nil {
				s.authority, _ = s.share.RecoverAuthority(other) // Another reply may match.
			}
		}
		waiters, err := s.authorityWaiters, errNoSecondShare
		if s.authorityWaiters = nil; s.authority != nil {
			err = nil
		}
		for _, waiter := range waiters {
			waiter(s.authority, err)
		}
	})
}

// sampleSharePeers prefers the servers of other sites, since those of one site have the same share.
func (s *Service) sampleSharePeers() []wire.ID {
	var remote, local []wire.ID
	for _, member := range s.shuffleLivePeers() {
		if member.Site == s.Overlay.Self().Site {
			local = append(local, member.ID)
		} else {
			remote = append(remote, member.ID)
		}
	}
	return slices.Concat(remote, local)[:min(len(remote)+len(local), sharePeerCount)]
}

func (s *Service) shuffleLivePeers() (peers []overlay.Member) {
	members := s.Overlay.Members()
	for _, index := range s.env.Random.Perm(len(members)) {
		member := members[index]
		if member.ID != s.Overlay.SelfID() && member.State != overlay.StateLeft && s.Overlay.IsAlive(member.ID) {
			peers = append(peers, member)
		}
	}
	return peers
}

// supplyShare answers a server that has a share of the same key and is certainly not revoked.
func (s *Service) supplyShare(caller identity.Identity, request shareRequest, done func([]byte, error)) {
	var share *identity.Share
	if s.authority != nil {
		share = s.authority.DeriveShare(wire.HashID("share", "in transit"), request.Epoch)
	} else if s.share != nil {
		share = &s.share.Share
	}
	if share == nil || !hmac.Equal(request.Proof, share.ComputeProof(caller.ID)) {
		done(nil, errors.New("it has no share of that CA key"))
		return
	}
	s.Directory.ConfirmServer(caller, func(err error) { done(share.Marshal(), err) })
}
