package browser

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
)

// delegationInterval is how often a page is asked for a new delegation. It leaves time for two more requests.
const delegationInterval = identity.DelegationLifetime / 3

// delegationFields is a page's answer to a "delegation_request".
type delegationFields struct {
	Certificate   []byte              `json:"certificate"`
	AuthorityKeys []ed25519.PublicKey `json:"authorityKeys"`
	Signature     []byte              `json:"signature"`
}

// requestDelegation asks the page to certify a short-lived key of this gateway. The page's own key
// never leaves the browser.
func (p *page) requestDelegation() error {
	request, err := identity.NewDelegationRequest(rand.Reader, time.Now())
	if err != nil {
		return err
	}
	p.delegationRequest = request
	p.delegationRequestedAt.Store(new(time.Now()))
	p.sendMessage(gatewayMessage{
		"type": "delegation_request", "request": request.Message(), "version": protocolVersion, "offersPlacement": true,
	})
	return nil
}

func (p *page) completeDelegation(fields delegationFields) (*client.Credentials, error) {
	credentials, err := p.delegationRequest.Complete(fields.Certificate, fields.Signature, fields.AuthorityKeys)
	return (*client.Credentials)(credentials), err
}

// readCredentials returns the credentials that hello delegates.
func (p *page) readCredentials(hello pageMessage) (*client.Credentials, error) {
	switch {
	case hello.Type != "hello":
		return nil, fmt.Errorf("the first message is %q, expected a hello", hello.Type)
	case hello.Version != protocolVersion:
		return nil, fmt.Errorf("%w %d, expected %d; reload the page", errUnknownVersion, hello.Version, protocolVersion)
	case !hello.StatesOutput:
		return nil, fmt.Errorf("%w: the hello lacks statesOutput; reload the page", errUnknownVersion)
	}
	return p.completeDelegation(hello.Delegation)
}

var errUnknownVersion = errors.New("unknown protocol version")

// classifyRejection returns the page's name for the cause of err, or "" if err is nil.
func classifyRejection(err error) string {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, errUnknownVersion):
		return "version"
	case errors.Is(err, identity.ErrRevoked):
		return "revoked"
	case errors.Is(err, identity.ErrExpired):
		return "expired"
	}
	return "other"
}

// replaceCredentials continues the session under a new delegation of the same handset.
func (s *session) replaceCredentials(fields delegationFields) error {
	credentials, err := s.page.completeDelegation(fields)
	if err != nil {
		return err
	}
	if name := s.admin.credentials.Load().Name; credentials.Name != name {
		return fmt.Errorf("the delegation is from handset %q, expected %q", credentials.Name, name)
	}
	s.admin.credentials.Store(credentials)
	s.handset.SetCredentials(credentials)
	if s.verifiedIdentity.Load() != nil {
		s.verifyIdentity()
	}
	return nil
}

// verifyIdentity checks the session's credentials against the overlay's authority. The page supplied the
// authority keys against which they were built.
func (s *session) verifyIdentity() {
	config, certificate := &s.page.gateway.config, s.admin.credentials.Load().Certificate
	var verifier *identity.Credentials
	err := config.CallNode(func() { verifier = config.Node.GetCredentials() })
	if err == nil && verifier.VerifyPeer(certificate, time.Now()) == nil {
		s.verifiedIdentity.Store(&certificate.Identity)
	}
}
