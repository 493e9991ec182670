package identity

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// DelegationLifetime is how long a gateway may act for a handset after one signature.
	DelegationLifetime = 30 * time.Minute
	// maxDelegationLifetime allows for the difference between two servers' wall clocks.
	maxDelegationLifetime = 2 * DelegationLifetime

	// A delegated certificate is delegationVersion, the expiry in Unix milliseconds and the gateway's
	// PublicKey, followed by the handset's signature of those fields and by the handset's certificate.
	delegationVersion    = 2
	delegationKeyOffset  = 1 + 8
	delegationFieldsSize = delegationKeyOffset + len(PublicKey{})
	delegatorOffset      = delegationFieldsSize + ed25519.SignatureSize
	// delegationPrefix separates delegations from anything else that the handset's key signs.
	delegationPrefix = "ringtalk delegation v1\x00"
)

// DelegationRequest is a gateway's request to act for a handset that keeps its private key. Neither
// the CA key nor a majority is involved. The resulting credentials cannot be renewed.
type DelegationRequest struct {
	privateKey *ecdh.PrivateKey
	fields     []byte
}

// NewDelegationRequest generates a key that is to be valid for DelegationLifetime from now.
func NewDelegationRequest(entropy io.Reader, now time.Time) (*DelegationRequest, error) {
	privateKey, err := GenerateKey(entropy)
	if err != nil {
		return nil, err
	}
	publicKey := GetPublicKey(privateKey)
	fields := binary.BigEndian.AppendUint64([]byte{delegationVersion}, uint64(now.Add(DelegationLifetime).UnixMilli()))
	return &DelegationRequest{privateKey, append(fields, publicKey[:]...)}, nil
}

// Message returns the bytes that the handset must sign with its Ed25519 key.
func (r *DelegationRequest) Message() []byte { return append([]byte(delegationPrefix), r.fields...) }

// Complete returns the delegated credentials, given the handset's encoded certificate and its
// signature of Message. Like NewCredentials, it verifies the signatures but not the expiry.
func (r *DelegationRequest) Complete(
	certificate, signature []byte, authorityKeys []ed25519.PublicKey,
) (*Credentials, error) {
	if len(signature) != ed25519.SignatureSize {
		return nil, fmt.Errorf("%w: signature has %d bytes, expected %d",
			ErrMalformed, len(signature), ed25519.SignatureSize)
	}
	delegated, err := parseDelegation(slices.Concat(r.fields, signature, certificate))
	if err != nil {
		return nil, err
	}
	return NewCredentials(delegated, r.privateKey, authorityKeys)
}

func parseDelegation(encoded []byte) (Certificate, error) {
	delegator, err := parseIssuedCertificate(encoded[min(delegatorOffset, len(encoded)):])
	if err != nil {
		return Certificate{}, err
	}
	if delegator.IsServer() {
		return Certificate{}, fmt.Errorf("%w: server %q cannot delegate", ErrMalformed, delegator.Name)
	}
	delegated := Certificate{
		Identity: delegator.Identity, PublicKey: PublicKey(encoded[delegationKeyOffset:]),
		encoded: bytes.Clone(encoded), delegator: &delegator,
	}
	expiresAtMillis := min(int64(binary.BigEndian.Uint64(encoded[1:])), delegator.ExpiresAt.UnixMilli())
	delegated.IsDelegated, delegated.ExpiresAt = true, time.UnixMilli(expiresAtMillis).UTC()
	return delegated, nil
}

func (c Certificate) verifyDelegation(authorityKeys []ed25519.PublicKey) error {
	message := append([]byte(delegationPrefix), c.encoded[:delegationFieldsSize]...)
	if !verifyCached(c.delegator.PublicKey[keySize:], message, c.encoded[delegationFieldsSize:delegatorOffset]) {
		return fmt.Errorf("%w: the delegation is not signed by the key of handset %q", ErrUntrusted, c.Name)
	}
	return c.delegator.verifyIssuer(authorityKeys)
}
