package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const keySize = 32

// PublicKey is a node's X25519 key, for handshakes, followed by its Ed25519 key, for signatures.
type PublicKey [2 * keySize]byte

// HandshakeKey returns the X25519 key.
func (k PublicKey) HandshakeKey() []byte { return k[:keySize] }

// GenerateKey returns an X25519 private key that depends only on the bytes read from entropy.
func GenerateKey(entropy io.Reader) (*ecdh.PrivateKey, error) {
	seed, err := readSeed(entropy)
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPrivateKey(seed)
}

// GetPublicKey returns both public keys that belong to key.
func GetPublicKey(key *ecdh.PrivateKey) PublicKey {
	return PublicKey(append(key.PublicKey().Bytes(), deriveSigningKey(key).Public().(ed25519.PublicKey)...))
}

func deriveSigningKey(key *ecdh.PrivateKey) ed25519.PrivateKey {
	seed := sha256.Sum256(append([]byte("ringtalk signing key\x00"), key.Bytes()...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func readSeed(entropy io.Reader) ([]byte, error) {
	seed := make([]byte, keySize)
	if _, err := io.ReadFull(entropy, seed); err != nil {
		return nil, fmt.Errorf("read entropy: %w", err)
	}
	return seed, nil
}

// Credentials is everything that a node needs to authenticate itself and its peers. It is immutable.
// The fields of Identity are promoted: credentials.ID, credentials.Name, credentials.Identity.
type Credentials struct {
	Certificate
	PrivateKey *ecdh.PrivateKey
	// AuthorityKeys are the trusted CA keys: one, or two during a rotation.
	AuthorityKeys []ed25519.PublicKey
	// Path is client.Credentials.Path.
	Path string
}

// NewCredentials combines the parts, and checks that certificate is for privateKey and is signed
// by one of authorityKeys. It does not check expiry.
func NewCredentials(
	certificate Certificate, privateKey *ecdh.PrivateKey, authorityKeys []ed25519.PublicKey,
) (*Credentials, error) {
	credentials := &Credentials{Certificate: certificate, PrivateKey: privateKey, AuthorityKeys: authorityKeys}
	if err := credentials.CheckKeys(); err != nil {
		return nil, err
	}
	if err := certificate.verifyIssuer(authorityKeys); err != nil {
		return nil, err
	}
	return credentials, nil
}

// CheckKeys returns an error if c is nil, or has keys that a handshake cannot use.
func (c *Credentials) CheckKeys() error {
	if c == nil || c.PrivateKey == nil {
		return errors.New("the credentials have no private key")
	}
	for _, key := range c.AuthorityKeys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("authority key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
	}
	if c.PrivateKey.Curve() != ecdh.X25519() || GetPublicKey(c.PrivateKey) != c.PublicKey {
		return fmt.Errorf("private key does not match the certificate of %s %q", c.Kind, c.Name)
	}
	return nil
}

// VerifyPeer checks that peer belongs to the same overlay, is signed by a trusted key and has not
// expired. The issue date is not checked, so a slow wall clock does not reject a new certificate.
func (c *Credentials) VerifyPeer(peer Certificate, now time.Time) error {
	if peer.OverlayID != c.OverlayID {
		return fmt.Errorf("%w: %s %q belongs to overlay %s, expected %s",
			ErrWrongOverlay, peer.Kind, peer.Name, peer.OverlayID, c.OverlayID)
	}
	if err := peer.verifyIssuer(c.AuthorityKeys); err != nil {
		return err
	}
	if peer.IsDelegated && peer.ExpiresAt.Sub(now) > maxDelegationLifetime {
		return fmt.Errorf("%w: the delegation of handset %q is valid until %s, the limit is %s from now",
			ErrUntrusted, peer.Name, peer.ExpiresAt.Format(time.RFC3339), maxDelegationLifetime)
	}
	return peer.CheckExpiry(now)
}

// TrustsIssuer reports whether the key that VerifyPeer once accepted for peer is still trusted.
func (c *Credentials) TrustsIssuer(peer Identity) bool {
	return slices.ContainsFunc(c.AuthorityKeys, peer.namesIssuer)
}

// PrecedesInRotation reports whether other belongs to a later step of a CA key rotation than c, and trusts c's newest key.
func (c *Credentials) PrecedesInRotation(other *Credentials) bool {
	newestKey := c.AuthorityKeys[len(c.AuthorityKeys)-1]
	index := slices.IndexFunc(other.AuthorityKeys, func(key ed25519.PublicKey) bool { return key.Equal(newestKey) })
	if index < len(other.AuthorityKeys)-1 {
		return index >= 0
	}
	return len(other.AuthorityKeys) < len(c.AuthorityKeys) || other.namesIssuer(newestKey) && !c.namesIssuer(newestKey)
}

// Sign returns the node's Ed25519 signature of message.
func (c *Credentials) Sign(message []byte) []byte {
	return ed25519.Sign(deriveSigningKey(c.PrivateKey), message)
}

// Marshal returns the credentials as PEM text, which includes the private key.
func (c *Credentials) Marshal() []byte {
	text := fmt.Appendf(nil, "Ringtalk credentials of %s %q, valid until %s. Keep this file secret.\n",
		c.Kind, c.Name, c.ExpiresAt.Format(time.RFC3339))
	text = appendBlock(text, certificateBlock, c.encoded)
	text = appendBlock(text, privateKeyBlock, c.PrivateKey.Bytes())
	for _, key := range c.AuthorityKeys {
		text = appendBlock(text, authorityKeyBlock, key)
	}
	return text
}

// ParseCredentials decodes the output of Credentials.Marshal.
func ParseCredentials(text []byte) (*Credentials, error) {
	encodedCertificate, err := findSingleBlock(text, certificateBlock)
	if err != nil {
		return nil, err
	}
	certificate, err := ParseCertificate(encodedCertificate)
	if err != nil {
		return nil, err
	}
	encodedKey, err := findSingleBlock(text, privateKeyBlock)
	if err != nil {
		return nil, err
	}
	privateKey, err := ecdh.X25519().NewPrivateKey(encodedKey)
	if err != nil {
		return nil, fmt.Errorf("parse private key: %w", err)
	}
	var authorityKeys []ed25519.PublicKey
	for _, key := range findBlocks(text, authorityKeyBlock) {
		authorityKeys = append(authorityKeys, key)
	}
	return NewCredentials(certificate, privateKey, authorityKeys)
}

// LoadCredentials reads a file written by Credentials.Save.
func LoadCredentials(path string) (*Credentials, error) {
	return loadFile(path, "credentials", ParseCredentials)
}

// Save replaces the file at path atomically and durably. Only its owner can read it.
func (c *Credentials) Save(path string) error { return WriteSecretFile(path, c.Marshal()) }
