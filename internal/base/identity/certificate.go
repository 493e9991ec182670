package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/base/wire"
)

const (
	certificateVersion    = 1
	certificateHeaderSize = 111
	issuerPrefixSize      = 4

	// MaxCertificateSize is the longest encoded certificate that is not delegated, in bytes.
	MaxCertificateSize = certificateHeaderSize + MaxNameLength + ed25519.SignatureSize
)

// Reasons for which a certificate is not accepted.
var (
	ErrMalformed    = errors.New("malformed certificate")
	ErrWrongOverlay = errors.New("wrong overlay")
	ErrUntrusted    = errors.New("certificate is not signed by a trusted authority")
	ErrExpired      = errors.New("certificate expired")
	ErrRevoked      = errors.New("certificate revoked")
)

// Certificate binds an Identity to a PublicKey. It is immutable.
type Certificate struct {
	Identity
	PublicKey PublicKey

	encoded []byte
	// delegator is the handset's own certificate if IsDelegated.
	delegator *Certificate
}

// certificateHeader is the big-endian start of a certificate. The name and the Ed25519 signature
// over header and name follow it.
type certificateHeader struct {
	Version         uint8
	OverlayID       wire.ID
	Kind            Kind
	Role            Role
	Serial          uint64
	IssuedAtMillis  int64
	ExpiresAtMillis int64
	PublicKey       PublicKey
	IssuerPrefix    [issuerPrefixSize]byte
}

// ParseCertificate decodes a certificate without verifying its signature. It does not retain encoded.
func ParseCertificate(encoded []byte) (Certificate, error) {
	if len(encoded) > 0 && encoded[0] == delegationVersion {
		return parseDelegation(encoded)
	}
	return parseIssuedCertificate(encoded)
}

func parseIssuedCertificate(encoded []byte) (Certificate, error) {
	nameEnd := len(encoded) - ed25519.SignatureSize
	var header certificateHeader
	if _, err := binary.Decode(encoded[:max(nameEnd, 0)], binary.BigEndian, &header); err != nil {
		return Certificate{}, fmt.Errorf("%w: length %d is too short", ErrMalformed, len(encoded))
	}
	if header.Version != certificateVersion {
		return Certificate{}, fmt.Errorf("%w: version %d, expected %d",
			ErrMalformed, header.Version, certificateVersion)
	}
	name := string(encoded[certificateHeaderSize:nameEnd])
	subject := Identity{
		ID:        deriveNodeID(header.Kind, name),
		OverlayID: header.OverlayID,
		Name:      name,
		Kind:      header.Kind,
		Role:      header.Role,
		Serial:    header.Serial,
		IssuedAt:  time.UnixMilli(header.IssuedAtMillis).UTC(),
		ExpiresAt: time.UnixMilli(header.ExpiresAtMillis).UTC(),

		issuerPrefix: header.IssuerPrefix,
	}
	if err := subject.validate(); err != nil {
		return Certificate{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Certificate{subject, header.PublicKey, bytes.Clone(encoded), nil}, nil
}

// Marshal returns the encoding that ParseCertificate accepts.
func (c Certificate) Marshal() []byte { return bytes.Clone(c.encoded) }

// VerifySignature reports whether signature is the result of Credentials.Sign(message) by the
// subject of the certificate. It does not verify the certificate itself.
func (c Certificate) VerifySignature(message, signature []byte) bool {
	return ed25519.Verify(c.PublicKey[keySize:], message, signature)
}

func (i Identity) namesIssuer(key ed25519.PublicKey) bool {
	return bytes.HasPrefix(key, i.issuerPrefix[:])
}

func signCertificate(header certificateHeader, name string, key ed25519.PrivateKey) (Certificate, error) {
	header.Version = certificateVersion
	copy(header.IssuerPrefix[:], key.Public().(ed25519.PublicKey))
	signed, err := binary.Append(nil, binary.BigEndian, header)
	if err != nil {
		return Certificate{}, fmt.Errorf("encode certificate: %w", err)
	}
	signed = append(signed, name...)
	return ParseCertificate(append(signed, ed25519.Sign(key, signed)...))
}

func (c Certificate) verifyIssuer(authorityKeys []ed25519.PublicKey) error {
	if c.delegator != nil {
		return c.verifyDelegation(authorityKeys)
	}
	signedSize := len(c.encoded) - ed25519.SignatureSize
	for _, key := range authorityKeys {
		if signedSize > 0 && c.namesIssuer(key) &&
			verifyCached(key, c.encoded[:signedSize], c.encoded[signedSize:]) {
			return nil
		}
	}
	return fmt.Errorf("%w: %s %q, issuer key prefix %x", ErrUntrusted, c.Kind, c.Name, c.issuerPrefix)
}
