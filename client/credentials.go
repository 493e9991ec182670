package client

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"ringtalk/internal/base/identity"
)

// Credentials is what a handset needs to authenticate itself and its servers. It is immutable.
type Credentials struct {
	// Certificate provides the fields Name (string), Role (a fmt.Stringer: "crew", "dispatcher" or
	// "operator"), IssuedAt and ExpiresAt (time.Time).
	identity.Certificate
	// PrivateKey is the secret that belongs to Certificate.
	PrivateKey *ecdh.PrivateKey
	// AuthorityKeys are the trusted CA keys: one, or two during a rotation.
	AuthorityKeys []ed25519.PublicKey
	// Path is the file that LoadCredentials read, or empty. A Handset saves a renewed certificate there.
	Path string
}

// LoadCredentials reads the credentials file that enrollment or Save wrote to path.
func LoadCredentials(path string) (*Credentials, error) {
	credentials, err := identity.LoadCredentials(path)
	if err == nil {
		credentials.Path, err = filepath.Abs(path)
	}
	return (*Credentials)(credentials), err
}

// ParseCredentials parses the content of a credentials file.
func ParseCredentials(content []byte) (*Credentials, error) {
	credentials, err := identity.ParseCredentials(content)
	return (*Credentials)(credentials), err
}

// Marshal returns the content of a credentials file, which includes the private key.
func (c *Credentials) Marshal() []byte { return c.convert().Marshal() }

// Save replaces the file at path atomically and durably. Only its owner can read it.
func (c *Credentials) Save(path string) error {
	if err := c.validate(); err != nil {
		return err
	}
	return c.convert().Save(path)
}

// validate accepts a nil receiver.
func (c *Credentials) validate() error {
	if c == nil {
		return fmt.Errorf("%w: Credentials is nil", ErrInvalidConfig)
	}
	if err := c.convert().CheckKeys(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if len(c.AuthorityKeys) == 0 {
		return fmt.Errorf("%w: Credentials.AuthorityKeys is empty", ErrInvalidConfig)
	}
	return nil
}

func (c *Credentials) convert() *identity.Credentials { return (*identity.Credentials)(c) }
