package identity

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// DefaultLifetime is the validity period of a certificate whose Request states none.
const DefaultLifetime = 365 * 24 * time.Hour

// An encoded Authority is the version, the signing index, the overlay ID and one seed per key.
const (
	authorityVersion    = 1
	authorityHeaderSize = 2 + wire.IDSize
	maxAuthorityKeys    = 2
)

// Authority is the certificate authority of one overlay. It is immutable.
type Authority struct {
	overlayID wire.ID
	// keys holds one key, or the old and the new key during a rotation.
	keys         []ed25519.PrivateKey
	signingIndex uint8
}

// Request describes the certificate to issue.
type Request struct {
	Name string
	Kind Kind
	Role Role
	// Lifetime is the validity period. Zero means DefaultLifetime.
	Lifetime time.Duration
}

// NewAuthority creates the authority of a new overlay with a random overlay ID.
func NewAuthority(entropy io.Reader) (*Authority, error) {
	seed, err := readSeed(entropy)
	if err != nil {
		return nil, err
	}
	authority := &Authority{keys: []ed25519.PrivateKey{ed25519.NewKeyFromSeed(seed)}}
	authority.overlayID = wire.HashID("overlay", string(authority.PublicKeys()[0]))
	return authority, nil
}

// OverlayID identifies the overlay. Key rotation does not change it.
func (a *Authority) OverlayID() wire.ID { return a.overlayID }

// PublicKeys returns the keys that nodes must trust.
func (a *Authority) PublicKeys() []ed25519.PublicKey {
	publicKeys := make([]ed25519.PublicKey, len(a.keys))
	for index, key := range a.keys {
		publicKeys[index] = key.Public().(ed25519.PublicKey)
	}
	return publicKeys
}

// Issue generates a private key and returns it with a certificate issued at now.
func (a *Authority) Issue(entropy io.Reader, now time.Time, request Request) (*Credentials, error) {
	privateKey, err := GenerateKey(entropy)
	if err != nil {
		return nil, err
	}
	certificate, err := a.Certify(entropy, now, request, GetPublicKey(privateKey))
	if err != nil {
		return nil, err
	}
	return &Credentials{Certificate: certificate, PrivateKey: privateKey, AuthorityKeys: a.PublicKeys()}, nil
}

// Certify signs a certificate for a node that keeps its private key to itself.
func (a *Authority) Certify(
	entropy io.Reader, now time.Time, request Request, publicKey PublicKey,
) (Certificate, error) {
	serial, err := readSeed(entropy)
	if err != nil {
		return Certificate{}, err
	}
	return signCertificate(certificateHeader{
		OverlayID:       a.overlayID,
		Kind:            request.Kind,
		Role:            request.Role,
		Serial:          binary.BigEndian.Uint64(serial),
		IssuedAtMillis:  now.UnixMilli(),
		ExpiresAtMillis: now.Add(cmp.Or(request.Lifetime, DefaultLifetime)).UnixMilli(),
		PublicKey:       publicKey,
	}, request.Name, a.keys[a.signingIndex])
}

// AdvanceRotation returns the authority after the next of the three steps of a key rotation:
// trust a new key, sign with it, stop trusting the old key. Credentials of consecutive steps accept
// each other, so every node must renew its credentials between two steps.
func (a *Authority) AdvanceRotation(entropy io.Reader) (*Authority, error) {
	switch {
	case len(a.keys) == 1:
		seed, err := readSeed(entropy)
		if err != nil {
			return nil, err
		}
		return &Authority{a.overlayID, []ed25519.PrivateKey{a.keys[0], ed25519.NewKeyFromSeed(seed)}, 0}, nil
	case a.signingIndex == 0:
		return &Authority{a.overlayID, a.keys, 1}, nil
	default:
		return &Authority{a.overlayID, a.keys[1:], 0}, nil
	}
}

// Marshal returns the authority as PEM text, which includes its private keys.
func (a *Authority) Marshal() []byte {
	text := fmt.Appendf(nil, "Ringtalk certificate authority of overlay %s. Keep this file secret.\n", a.overlayID)
	return appendBlock(text, authorityBlock, a.encode())
}

func (a *Authority) encode() []byte {
	content := append([]byte{authorityVersion, a.signingIndex}, a.overlayID[:]...)
	for _, key := range a.keys {
		content = append(content, key.Seed()...)
	}
	return content
}

// ParseAuthority decodes the output of Authority.Marshal. It returns ErrOnlyShare for that of Share.Marshal.
func ParseAuthority(text []byte) (*Authority, error) {
	if len(findBlocks(text, shareBlock)) > 0 {
		return nil, ErrOnlyShare
	}
	content, err := findSingleBlock(text, authorityBlock)
	if err != nil {
		return nil, err
	}
	return decodeAuthority(content)
}

func decodeAuthority(content []byte) (*Authority, error) {
	if len(content) < authorityHeaderSize || content[0] != authorityVersion {
		return nil, fmt.Errorf("authority is not in format version %d", authorityVersion)
	}
	authority := &Authority{signingIndex: content[1], overlayID: wire.ID(content[2:authorityHeaderSize])}
	seeds := content[authorityHeaderSize:]
	keyCount := len(seeds) / ed25519.SeedSize
	if len(seeds)%ed25519.SeedSize != 0 || keyCount > maxAuthorityKeys || int(authority.signingIndex) >= keyCount {
		return nil, fmt.Errorf("malformed authority: %d bytes of keys, signing index %d", len(seeds), authority.signingIndex)
	}
	for seed := range slices.Chunk(seeds, ed25519.SeedSize) {
		authority.keys = append(authority.keys, ed25519.NewKeyFromSeed(seed))
	}
	return authority, nil
}

// LoadAuthority reads a file written by Authority.Save.
func LoadAuthority(path string) (*Authority, error) {
	return loadFile(path, "certificate authority", ParseAuthority)
}

// Save replaces the file at path atomically and durably. Only its owner can read it.
func (a *Authority) Save(path string) error { return WriteSecretFile(path, a.Marshal()) }
